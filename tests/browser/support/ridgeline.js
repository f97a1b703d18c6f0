import { spawn, spawnSync } from "node:child_process";
import { createSocket } from "node:dgram";
import { once } from "node:events";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { fileURLToPath } from "node:url";

export const BUILD_DIRECTORY =
  process.env.RIDGELINE_BUILD_DIRECTORY ??
  fileURLToPath(new URL("../../../build", import.meta.url));
export const EXECUTABLE = join(BUILD_DIRECTORY, "ridgeline");

/** Roster fields that would create an `<x-injected>` element if a page parsed them as markup. */
export const MARKUP_PERSON = {
  name: "</script><x-injected>&amp;",
  crew: "<!--<script><x-injected>",
  role: "'><x-injected $& ${x}>",
};

/** Creates a temporary directory with `files`, by name. It is removed when the process exits. */
export function createDirectory(files) {
  const directory = mkdtempSync(join(tmpdir(), "ridgeline-browser-"));
  process.on("exit", () => rmSync(directory, { recursive: true, force: true }));
  for (const [name, text] of Object.entries(files)) writeFileSync(join(directory, name), text);
  return directory;
}

export function formatRosterCsv(people) {
  const rows = people.map(
    ({ name, crew, role, division = "" }, radio) =>
      `${radio},${name},${crew},${role},${division}\n`,
  );
  return `radio,name,crew,role,division\n${rows.join("")}`;
}

export function runRidgeline(directory, commandLine) {
  return spawnSync(EXECUTABLE, commandLine.split(" "), { cwd: directory, encoding: "utf8" });
}

/**
 * Starts a command, and waits for the first HTTP address on its standard output. The command gets
 * its own process group, since a paused member of an orphaned group receives SIGHUP. It so misses
 * Ctrl-C, and receives `parentDeathSignal` when this process ends.
 */
export async function startServer(directory, commandLine, parentDeathSignal = "INT") {
  const command = [`--pdeathsig=${parentDeathSignal}`, EXECUTABLE, ...commandLine.split(" ")];
  const child = spawn("setpriv", command, { cwd: directory, detached: true });
  const exit = once(child, "exit");
  let log = "";
  child.stderr.on("data", (text) => (log += text));
  const stop = () => {
    child.kill("SIGINT");
    child.kill("SIGCONT");
    return exit;
  };
  for await (const line of createInterface({ input: child.stdout })) {
    const url = /http:\/\/[\d.]+:\d+/.exec(line)?.[0];
    if (url) {
      child.stdout.resume();
      return { url, child, stop };
    }
  }
  throw new Error(`ridgeline ${commandLine} printed no address: ${log}`);
}

/** Starts radio 0 of `people`. Its medium discards everything, so it hears nobody. */
export async function startRadio(
  people,
  files = {},
  options = "",
  startUnixS = Math.floor(Date.now() / 1000),
) {
  const medium = createSocket("udp4").bind(0, "127.0.0.1").unref();
  await once(medium, "listening");
  const directory = createDirectory({
    "scenario.toml": "duration_s = 3600\n[generator]\n",
    "roster.csv": formatRosterCsv(people),
    ...files,
  });
  runRidgeline(directory, "keygen incident.key");
  return startServer(
    directory,
    `radio scenario.toml --id 0 --radio-count ${people.length} --roster roster.csv ` +
      `--incident-start ${startUnixS} --key-file incident.key ${options && `${options} `}` +
      `--state-directory state --medium 127.0.0.1:${medium.address().port} --http 127.0.0.1:0`,
    "KILL",
  );
}
