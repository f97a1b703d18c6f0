# Bug records

One file per bug: its symptom, its cause, and the fixes that were tried.

- [Radios that were never switched on delayed final positions](absent-roster-delayed-final-positions.md)
- [Five limits that are still open](accepted-settings-and-late-faults.md)
- [An anchor that exceeded its uplink silenced the radio](anchor-exceeded-uplink.md)
- [With a small airtime budget, last known positions were late or older](answers-starved-of-airtime.md)
- [`xllcorner` with `yllcenter` moved a grid to 0, 0](ascii-grid-corner-and-center.md)
- [ESRI ASCII tiles of a mosaic were not validated](ascii-tiles-not-validated.md)
- [The bearing was wrong near a pole](bearing-near-pole.md)
- [A raise from a bitmap lost to an older clear](bitmap-raise-lost-to-older-clear.md)
- [A blocked log stopped the radio at its emergency request](blocked-log-stops-radio.md)
- [The reference shift exceeds its byte limit, and recovery misses its aims](byte-limit-and-recovery-aims-missed.md)
- [First anchors stopped at a lookout](chain-waited-for-needs.md)
- [A clear took effect after the page said that it cannot](clear-after-reported-failure.md)
- [Without GNSS time, an echoed clear was undone by a raise that its subject had seen](clear-undone-by-known-raise.md)
- [`cluster` accepted another key on a rejoin, and hosts with different transmit leads](cluster-accepted-other-key-or-lead.md)
- [Hosts copied the records of another run](cluster-copied-another-run.md)
- [A restarted host did not rejoin](cluster-host-did-not-rejoin.md)
- [`cluster` reported correct maps as wrong](cluster-lost-evidence.md)
- [`cluster` listed a delivered second raise as undelivered](cluster-lost-flag-versions.md)
- [A radio of a `cluster` run failed to restart after the grid file was removed](cluster-needed-the-grid-file.md)
- [`cluster` passed runs that it had not checked](cluster-passed-unchecked-runs.md)
- [A rejoin repeated emergency inputs and reset batteries](cluster-rejoin-reset-inputs.md)
- [`cluster` restored empty storage for `storage = "old"`](cluster-restored-empty-storage.md)
- [A host that rejoined with a restored work directory failed the run](cluster-restored-work-directory.md)
- [A common restart failed if one host had lost its records](cluster-resume-without-disk.md)
- [`cluster` scored a run against other inputs](cluster-scored-other-inputs.md)
- [A grid with a deep seabed was refused](coastal-grid-refused.md)
- [A cold start was not covered after a restart of the receiver, or without reports](cold-start-after-receiver-restart.md)
- [A cold start put a person outside the radius](cold-start-outside-radius.md)
- [Comparisons of last known positions filled the channel](comparisons-filled-the-channel.md)
- [Two forms of coordinates misplaced a crew](coordinates-misread.md)
- [`plan` put repeaters on cells without data in a copied scenario](copy-lost-cells-without-data.md)
- [The core accepted an unset key and an airtime of 0](core-accepted-unset-key.md)
- [A radio stops forwarding stored tracks whose times are correct](correct-stored-tracks-withheld.md)
- [A stop during a lockout understated ages](correction-forgotten-in-lockout.md)
- [A radio that missed a time correction understated ages](correction-missed-while-off.md)
- [The name of a TAK server stopped the radio or its output](cot-name-resolution.md)
- [Dead zones spanned the globe at the antimeridian](dead-zones-across-antimeridian.md)
- [A gpsd device without a fix was selected for good](device-without-fix-selected.md)
- [`plan` gave two sites one name](duplicate-repeater-name.md)
- [An early Ctrl-C left the temporary work directory](early-interrupt-left-directory.md)
- [Exports had wrong times, and a longitude outside the GPX schema](export-times-and-longitude.md)
- [Failed storage kept a radio from starting](failed-storage-prevented-start.md)
- [A track from a failed sync escaped the outdated marker](failed-sync-escapes-marker.md)
- [Failed writes mixed scenarios or exited 0](failed-writes-went-unnoticed.md)
- [Late maps in the fault search](fault-search-failures.md)
- [A radio that was away never got a missing person's final position](final-position-not-fetched.md)
- [The first announcement of a provisional raise lost to an older clear](first-announcement-loses-to-clear.md)
- [State of the first release adopts any origin](first-release-state-adopts-any-origin.md)
- [A first track that arrived just before the deadline was withheld](first-track-withheld-at-deadline.md)
- [Three fixes had no regression test](fixes-without-regression-tests.md)
- [Dozens of raises and hundreds of clears took over 120 s](flag-repair-was-slow.md)
- [A restart reverted a flag that was shown](flag-shown-before-sync.md)
- [Requests were undone after the subject lost its storage](flags-after-storage-loss.md)
- [FreeTAKServer discarded every view on a slow link](freetakserver-discards-views.md)
- [Notices with a future time displaced all reports](future-notices-displace-reports.md)
- [`generate` accepted settings that `simulate` refuses](generate-accepts-invalid-settings.md)
- [Every fix of a working receiver was refused as "0 satellites"](good-fixes-refused-as-zero-satellites.md)
- [Gossip prolongs itself behind a chain of single relays](gossip-prolongs-itself.md)
- [gpsd kept a u-blox receiver's status and speed from an earlier epoch](gpsd-keeps-status-and-speed.md)
- [gpsd paired a new time with an old position](gpsd-repeats-old-position.md)
- [The `*` of a GRASS ASCII grid was read as 0 m](grass-grid-null-as-zero.md)
- [The page showed a green notice after a failed or lost raise](green-notice-after-lost-raise.md)
- [A grid file could read the key file and publish it](grid-discloses-key.md)
- [An ASCII grid with thousands separators was misread](grid-thousands-separator.md)
- [A hanging read of `cot-alerts.json` kept the radio off the air](hanging-read-of-alert-history.md)
- [A disk that hangs in a read kept the radio from starting](hanging-read-prevented-start.md)
- [`/health` was 200 for a radio that sent no report](health-counts-unsent-reports.md)
- [`coverage.svg` hid the names of adjacent sites](hidden-site-names.md)
- [The Host check accepted a foreign name with an escaped NUL](host-check-ends-at-nul.md)
- [HTTP/1.0 clients were refused, or got chunk sizes in the event stream](http-1-0-clients.md)
- [The HTTP parser's errors had no JSON body](http-errors-without-json.md)
- [With 128 idle connections, an older DELETE undid a PUT](idle-connections-reorder-requests.md)
- [A KML image overlay became the perimeter](image-overlay-as-perimeter.md)
- [`import` crashed on deep nesting in a truncated point](import-crashes-on-deep-nesting.md)
- [`import` dropped distinct points after a backward step of the clock](import-dropped-points-after-clock-step.md)
- [`import` dropped correct points of a sparse drive](import-dropped-points-of-a-drive.md)
- [`import` dropped a whole track without a message](import-drops-track.md)
- [`import` kept distant first points](import-keeps-leading-outliers.md)
- [`import` lost a resumed recording, and said that it kept the points](import-loses-resumed-recording.md)
- [`import` missed a clock step during a rest](import-missed-step-during-rest.md)
- [`import` missed a clock step in a pause, in a long interval, or near `--since`](import-missed-step-in-pause.md)
- [`import` refused a recording that resumed after a cut inside a point](import-refused-cut-point.md)
- [`import` refused a recording with a leap second](import-refused-leap-second.md)
- [`import` shifted correct times around a long clock error, and dropped the points of a short one](import-shifted-correct-times.md)
- [`import` swapped the parts of a recording that was shorter than its clock step](import-swapped-parts-after-clock-step.md)
- [`import` took the creation times of a route for times of arrival](import-used-route-creation-times.md)
- [`--incident-start` refused valid ISO 8601 times](incident-start-forms-refused.md)
- [Two incidents with one start time shared their TAK uids](incidents-share-cot-uids.md)
- [Perimeters and grids opened HTTP connections](input-file-opens-connection.md)
- [The installed embedding page named a missing directory](installed-example-path.md)
- [With scarce airtime, a restarted radio showed the first answer instead of the newest](intermediate-track-with-scarce-airtime.md)
- [A position that the receiver marked as invalid stayed live](invalid-fix-is-live.md)
- [A position that was invalid under one NMEA talker stayed invalid under another](invalid-position-under-another-talker.md)
- [A receiver's jump during a restart put a person outside the radius](jump-while-radio-off.md)
- [A key change ended every emergency](key-change-ends-emergencies.md)
- [A key change on a full disk failed every sync](key-change-on-full-disk.md)
- [A key change revived a cleared emergency](key-change-revives-emergency.md)
- [An error message printed a key that was passed within an argument](key-in-error-message.md)
- [The copy of a scenario with a large grid did not load](large-grid-copy.md)
- [A holder that arrived after the catch-up was not queried](late-holder-not-queried.md)
- [More maps are late after a leap correction](late-maps-after-leap-correction.md)
- [Maps and last known positions are late under heavy faults](late-maps-under-heavy-faults.md)
- [A late track stayed withheld after a time correction](late-track-withheld-after-correction.md)
- [`DP 1.5` selected `DP-15`](location-matches-another-point.md)
- [One old GNSS time at a boot locked a radio out](lockout-after-one-old-sample.md)
- [Radios are locked out after a shared time that was ahead](lockout-after-shared-time.md)
- [A long notice blocked all repairs with 32-byte payloads](long-notice-blocks-repair.md)
- [A perimeter with unordered vertices exhausted the memory](long-perimeter-exhausts-memory.md)
- [The map stayed frozen after a restart on a failing disk](map-frozen-after-restart-on-failing-disk.md)
- [The outdated marker discarded the position of a person who was already silent](marker-discarded-silent-subject.md)
- [Hundreds of flags delayed maps and each other](mass-flags-delay-maps.md)
- [An echoed clear was undone by the raise that it had cleared](merged-clear-yielded-to-own-raise.md)
- [A mosaic without the tile under the crews gave a confirmed plan](missing-tile-accepted.md)
- [Tiles in feet were read as meters in a mosaic](mosaic-feet-as-meters.md)
- [An incident's movement exceeded its documented distances](movement-beyond-documented-distances.md)
- [A name lookup that failed during the exit could crash the radio](name-lookup-crashes-at-exit.md)
- [Repairs for near radios were sent at full power](near-repairs-at-full-power.md)
- [A radio does not adopt a time correction that its neighbor made](neighbor-correction-not-adopted.md)
- [An NMEA receiver's 2D fixes were used](nmea-2d-fix-used.md)
- [A radio that heard only a relay's frames requested nothing](no-request-without-uplinks.md)
- [A notice stopped spreading before every radio had it](notices-stop-spreading.md)
- [A part of a GeoJSON perimeter with a `null` coordinate was omitted](null-coordinate-dropped-perimeter-part.md)
- [Observers created winning notices from tracks](observers-invent-notices.md)
- [With `slotted`, a radio without storage gets old clears late](old-clears-arrive-late.md)
- [An open Clear dialog cleared a newer raise](old-dialog-clears-new-raise.md)
- [An old provisional raise returned from a radio that was away](old-provisional-raise-returns.md)
- [Old records over a grid with a `.prj` file were refused](old-records-with-projection-refused.md)
- [An older clear replaced a provisional raise after storage faults](older-clear-replaced-provisional-raise.md)
- [An abandoned DELETE undid a later PUT](older-clear-undoes-raise.md)
- [A restarted radio showed an older last known position than its neighbor held](older-last-known-position.md)
- [After a boot with a read error, the next boot showed an older position](older-position-after-read-error.md)
- [Radios with a cycle of 1 s never reported](one-second-cycle-never-reported.md)
- [A repeater that could not hear a radio delayed its stored positions by ten minutes](one-way-repeater-hid-positions.md)
- [Positions in another datum were taken as WGS 84](other-datum-taken-as-wgs84.md)
- [Commands replaced their own inputs](outputs-replaced-inputs.md)
- [Outputs replaced links, FIFOs and device nodes](outputs-replaced-special-files.md)
- [An overhang longer than its slot was accepted](overhang-exceeded-its-slot.md)
- [An overwritten or unmounted state file lost acknowledged requests](overwritten-state-file.md)
- [A radio's own entry became unknown at a clock step](own-entry-unknown-after-step.md)
- [The correction of an unverified clock moves the own entry's fix time back](own-fix-time-moves-back.md)
- [After a change of the key, an older clear hid the loss of the own raise](page-confirms-clear-after-key-change.md)
- [The page hid the newest emergency, and confused similar crews and names](page-confuses-emergencies-and-crews.md)
- [The page dropped its warning about a failed or lost raise](page-drops-raise-warning.md)
- [A radio's restart removed emergencies from the page, and moved people back](page-forgets-after-restart.md)
- [An open page kept an emergency after a change of the key](page-keeps-raise-across-key-change.md)
- [The page pointed at the wrong person, or hid a new emergency](page-shows-wrong-person.md)
- [An interrupted page load left no Raise button](page-stuck-after-failed-load.md)
- [The page understated ages after a sleep with a clock step](page-understates-ages-after-sleep.md)
- [A partial line from gpsd used a whole core](partial-gpsd-line-spins.md)
- [Working receivers were refused for their sky view](partial-sky-view-refuses-fixes.md)
- [A person who was missing from a minority of the maps was not listed](partly-missing-person-unlisted.md)
- [The phone layout hid who had an emergency](phone-layout-hides-names.md)
- [A restarted TAK sender put a second alert at the origin](placeholder-at-origin.md)
- [`plan` blamed the protocol for people who were out of range](plan-blamed-the-protocol.md)
- [`plan` confirmed a scenario of which it had simulated 1,800 s](plan-confirmed-half-an-hour.md)
- [`plan` confirmed a run in which a person was cut off](plan-confirms-failed-run.md)
- [`plan` reported a target as met that its sites missed](plan-overstates-share.md)
- [`plan --survive-loss` simulated the loss of an unused repeater](plan-tested-loss-of-unused-repeater.md)
- [A neighbor gets a newer position as the radio shows an older one](position-arrives-at-the-release.md)
- [The first position could come from another receiver](position-from-another-receiver.md)
- [A position moved back after two restarts on a failing disk](position-moved-back-on-failing-disk.md)
- [Positions vanished in a restart on a full disk](positions-vanished-on-full-disk.md)
- [A command post without GNSS listed everyone else as cut off](post-without-gnss-cuts-off-everyone.md)
- [A projected grid without a `.prj` was misplaced, with only a warning](projected-grid-without-crs.md)
- [Another device's pulse replaced the receiver's own](pulse-of-other-device.md)
- [No radio started on a grid that `simulate` accepted](radio-refuses-simulated-grid.md)
- [An older clear replaced a provisional raise after slow or failed syncs](raise-lost-after-slow-or-failed-syncs.md)
- [One Range header crashed the radio](range-header-crashes-radio.md)
- [One read error erased the state](read-error-erased-state.md)
- [A key file that all users can read was used silently](readable-key-file.md)
- [400 real radios at six hops are late under faults](real-mesh-is-late-at-six-hops.md)
- [A receiver's jump put a person outside the radius](receiver-jump-outside-radius.md)
- [A refused `cluster` command replaced the scenario of a running one](refused-cluster-replaced-scenario.md)
- [A restart undid a clear that the radio had already reissued](reissued-clear-waited-for-sync.md)
- [A `busiest` fault moved to another radio after a rejoin](rejoin-reselected-busiest.md)
- [Congestion outlasted a blackout](relay-storm-after-blackout.md)
- [A repeated clear stayed pending](repeated-clear-stayed-pending.md)
- [A repeated nonce revealed the frames' bodies](repeated-nonce-revealed-bodies.md)
- [The replay contradicted the run](replay-misled.md)
- [A receiver with a new device path was ignored for good](replugged-receiver-ignored.md)
- [gpsd reported an epoch before the sentence with its position or speed](report-precedes-its-sentences.md)
- [A restart after the incident's end hid all stored positions](restart-after-incident-end-hid-positions.md)
- [A restarted TAK sender cancelled active alerts, or never cancelled a cleared one](restart-cancels-tak-alerts.md)
- [A restart drops the accuracy that covers a receiver's jump](restart-drops-jump-accuracy.md)
- [A restarted radio showed a cleared flag for up to 30 s](restarted-radio-learns-flags-late.md)
- [The page confirmed a clear although the user's last raise was lost](restored-raise-hides-lost-raise.md)
- [The results page contradicted its tables](results-contradicted-their-tables.md)
- [A return to a read-only directory shows an older position](return-to-read-only-directory.md)
- [The median radius over ridges grew by half](ridge-radius-grew.md)
- [An earlier release overwrote newer state](rollback-overwrote-state.md)
- [A sample that was counted for the next second had too low an age](rounded-up-sample-age.md)
- [A sample 1 ms before its second was dropped as a repeat](sample-before-second-dropped.md)
- [A forged sample lag gave a negative fix time](sample-lag-before-the-held-fix.md)
- [The scorer excused older last known positions that the contract forbids](scorer-excused-older-positions.md)
- [No check noticed a map without a dead person's final position](scorer-missed-outdated-positions.md)
- [An emergency has a second TAK alert after a long downtime of its sender](second-tak-alert-after-downtime.md)
- [Positions and flags are open to whoever has the key or reaches a host](security-design-limits.md)
- [`--seed` and `--duration-s` were not checked as decimal integers](seed-not-decimal.md)
- [A request was shown as sent while no frame had left](sent-without-a-frame.md)
- [Another receiver's sentences hid a 2D fix or a local datum](sentences-of-another-receiver.md)
- [A relay that shed load read as congestion](shedding-relay-read-as-congestion.md)
- [A raise just before SIGTERM reached nobody](shutdown-loses-raise.md)
- [SIGTERM hung for two minutes if gpsd was unresponsive](sigterm-hangs-on-gpsd.md)
- [A receiver that skipped every fifth second was on no map](skipped-seconds-hide-person.md)
- [Gossip slot reuse collapsed where interference reaches far](slot-reuse-collapse.md)
- [Gossip slot reuse made entries stale on flat ground](slot-reuse-feedback.md)
- [With `slotted`, seven radios in a line missed `rebuild`](slotted-anchor-sent-once.md)
- [With `slotted`, a crew never got a final position after a brief partition](slotted-crew-asked-only-itself.md)
- [The slotted flood accessed the channel earlier than it had announced](slotted-early-channel-access.md)
- [With `slotted` and a larger time error, a restarted radio never showed last known positions](slotted-queries-did-not-fit.md)
- [`slotted` stayed congested after a mass restart](slotted-relay-storm.md)
- [With `slotted`, single radios were late after a mass restart](slotted-witnesses-answered-late.md)
- [Slow HTTP clients blocked emergency requests and the shutdown](slow-clients-block-http.md)
- [Maps were incomplete or stale although the radios were connected](slow-rebuild.md)
- [Accepted settings left radios unseen without any fault](slow-settings-left-radios-unseen.md)
- [Slow syncs moved a position back](slow-sync-moved-position-back.md)
- [With little airtime, flags waited for minutes](small-airtime-starves-flags.md)
- [`incident` silently used only a spot fire as the perimeter](spot-fire-taken-as-perimeter.md)
- [An entry that turned stale on the page stayed at a prediction](stale-entry-at-prediction.md)
- [A stale raise absorbed a later one, and its clear then ended both](stale-raise-absorbed-later-raise.md)
- [A stall of the HTTP thread could apply a clear after a later raise](stall-reorders-requests.md)
- [The state file was lost or misbound in five ways](state-file-lost-or-misbound.md)
- [A step from before a time correction was forwarded](step-forwarded-across-correction.md)
- [A step applied to a track from before a time correction](step-on-base-from-wrong-time.md)
- [A step applied to a stored track of another chain](step-on-stored-track.md)
- [The verdict passed an emergency that the command post never saw](stopped-command-post-missed-flag.md)
- [A restart with an old state file revived a cleared emergency](stored-raise-revives-alert.md)
- [A synced raise was unacknowledged just after a restart](stored-raise-unacknowledged.md)
- [A stored track stayed unknown after a boot into a lockout](stored-track-after-boot-time.md)
- [A track from before a missed correction was forwarded as live](stored-track-forwarded-as-live.md)
- [A strong repeater on a handheld's battery exceeds its budget, and splits the mesh](strong-repeater-exceeds-budget.md)
- [A restarted radio shows a position although a neighbor has stated a newer one](superseded-track-was-shown.md)
- [One roster name disabled the page](surrogate-in-roster.md)
- [`--survive-loss` removed the repeaters that connect a division](survive-loss-drops-repeater.md)
- [`sweep` and `compare` showed a failed run as clean](sweep-hid-failed-runs.md)
- [`sweep` mixed two versions of an edited scenario](sweep-mixes-edited-scenario.md)
- [`sweep` rounded a range of long seeds](sweep-rounded-long-seeds.md)
- [One outage of a TAK server ended its drains until the radio restarted](tak-restart-ends-drains.md)
- [Some TAK servers got only pings](tak-server-gets-only-pings.md)
- [TAK Server repeated an alert's first position](tak-server-repeats-first-alert.md)
- [A slow or stalled TAK server got alerts late or never](tak-server-stalls-output.md)
- [Tests accepted known bugs, or ran only passing seeds](tests-accepted-known-bugs.md)
- [Fixes made existing tests less strict](tests-became-less-strict.md)
- [A radio aborted when it could not create a thread](thread-limit-aborts-radio.md)
- [A u-blox time packet gave the last NMEA position a new time](time-packet-with-old-nmea-position.md)
- [A restart used one time twice](time-used-twice.md)
- [A total in the `Location` column was refused](total-row-refused.md)
- [A truncated ENVI or netCDF grid was accepted](truncated-envi-grid.md)
- [A dead-reckoned u-blox position is used if its status packet is lost (open)](ubx-position-without-status.md)
- [Queries that no neighbor heard counted as evidence](unheard-queries-counted.md)
- [A clear was acknowledged although a restart would undo it](unordered-clear-acknowledged.md)
- [A restart trusted data that was never synced](unsynced-data-trusted.md)
- [An unwritable standard error aborted a command, or stopped a radio at its start](unwritable-log-at-start.md)
- [An upgrade on a full disk failed every sync](upgrade-on-full-disk.md)
- [An upgrade warned of a missing origin that the state listed](upgrade-warned-of-listed-origin.md)
- [`Zunits FEET` in an upper-case `.PRJ` was ignored](uppercase-projection-file.md)
- [Three valid inputs were refused, and one name made invalid TOML](valid-geodata-refused.md)
- [Runs with vanished entries or wrong flags passed](vanished-entries-passed.md)
- [The verdict hid gaps and late flags](verdict-hid-gaps.md)
- [A stored position was described as "Not heard"](withheld-position-shown-as-not-heard.md)
- [After a boot, a radio blamed its GNSS receiver and showed a full battery](wrong-own-status-after-boot.md)
- [`--id 010` ran as radio 8, and `--id ""` as radio 0](zero-padded-radio-number.md)
- [A ZIP of a shapefile's directory was refused](zipped-directory-refused.md)
