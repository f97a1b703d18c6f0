#!/bin/bash
# Runs `import`, `generate` and `simulate` in sequence. Usage: import_command_test.sh RIDGELINE
set -euxo pipefail
ridgeline=$1
work_directory=$(mktemp -d)
trap 'rm -r "$work_directory"' EXIT
cd "$work_directory"

expect_bad_input() {
  local status=0
  "$ridgeline" "${@:2}" 2>error.txt || status=$?
  test "$status" = 2
  grep -F -- "$1" error.txt
}

cat >walk.gpx <<'GPX'
<gpx version="1.1"><trk><trkseg>
<trkpt lat="39.5" lon="-121"/><trkpt lat="39.501" lon="-121"/>
</trkseg></trk></gpx>
GPX
"$ridgeline" import walk.gpx walk.gpx --output imported >summary.txt
grep -F 'radio_count = 2, duration_s = 93' summary.txt
grep -F 'missing times assigned: 2' summary.txt
"$ridgeline" simulate imported/scenario.toml --protocol flood

"$ridgeline" generate imported/scenario.toml --output copy
expect_bad_input '--force' import walk.gpx --output imported
expect_bad_input 'missing.gpx: cannot read' import missing.gpx --output imported --force
diff -r imported copy

"$ridgeline" import walk.gpx --output imported --force >summary.txt
grep -F 'radio_count = 1' summary.txt

expect_bad_input '--since "today": expected ISO 8601' import walk.gpx --output other --since today
echo ',Robin,,' >>imported/roster.csv
for command in simulate compare; do
  "$ridgeline" "$command" imported/scenario.toml --protocol flood 2>error.txt
  test "$(grep -c 'warning: .*roster.csv:3: .*"Robin" has no radio' error.txt)" = 1
done
