import { spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync, renameSync, rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import {
  EXECUTABLE,
  createDirectory,
  formatRosterCsv,
  runRidgeline,
  startServer,
} from "./ridgeline.js";

export const DELIVERY_TIMEOUT_MS = 200_000;
export const COMMAND_SECRET = "0123-4567-89ab-cdef-f00d";

/** Returns the first truthy result of `getValue`. */
export async function waitUntil(getValue) {
  for (const deadlineMs = Date.now() + DELIVERY_TIMEOUT_MS; Date.now() < deadlineMs;) {
    const value = await getValue();
    if (value) return value;
    await sleep(200);
  }
  throw new Error(`no truthy result of ${getValue}`);
}

/** Starts `ridgeline medium` on a free port, and returns the process and its address. */
export async function startMedium(directory, options) {
  const command = ["--pdeathsig=KILL", EXECUTABLE, ...`medium ${options} --port 0`.split(" ")];
  const child = spawn("setpriv", command, { cwd: directory, stdio: ["ignore", "ignore", "pipe"] });
  for await (const line of createInterface({ input: child.stderr })) {
    const address = /--medium (\S+)/.exec(line)?.[1];
    if (address) {
      child.stderr.resume();
      return { child, address };
    }
  }
  throw new Error("ridgeline medium logged no address");
}

/** A medium process and its radio processes, which end with the test. */
export class Mesh {
  radios = [];
  /** No outgoing connection can take a port of this address while its radio restarts. */
  #host = `127.1.${Math.floor(Math.random() * 256)}.${1 + Math.floor(Math.random() * 254)}`;
  #directory;
  #options;
  #radioCount;
  #commandRadio;
  #medium;
  #mediumAddress;

  /** `tracks` has the rows of tracks.csv. By default, the radios stand 100 m apart, and have no names. */
  static async start(
    context,
    {
      radioCount,
      tables = "",
      tracks = undefined,
      people = undefined,
      commandRadio = undefined,
      files = {},
    },
  ) {
    const mesh = new Mesh();
    const ids = [...Array(radioCount).keys()];
    const rows = tracks ?? ids.map((radio) => `0,${radio},${100 * radio},0,0`);
    const rosterKey = people ? 'roster = "roster.csv"\n' : "";
    mesh.#directory = createDirectory({
      "scenario.toml": `duration_s = 3600\ntracks = "tracks.csv"\ngnss.first_fix_s = 0\nchannel.loss = 0\n${rosterKey}${tables}`,
      "tracks.csv": `time_s,radio,east_m,north_m,aboard\n${rows.join("\n")}\n`,
      ...(people && { "roster.csv": formatRosterCsv(people) }),
      "command.secret": COMMAND_SECRET,
      ...files,
    });
    runRidgeline(mesh.#directory, "keygen incident.key");
    mesh.#options = `scenario.toml --key-file incident.key --transmit-lead-ms 50 --incident-start ${Math.floor(Date.now() / 1000)}`;
    mesh.#radioCount = radioCount;
    mesh.#commandRadio = commandRadio;
    context.after(() => {
      for (const child of [mesh.#medium, ...mesh.radios.map((radio) => radio.child)])
        child?.kill("SIGKILL");
    });
    await mesh.#startMedium();
    for (const radio of ids) await mesh.startRadio(radio);
    return mesh;
  }

  async #startMedium() {
    const medium = await startMedium(this.#directory, this.#options);
    this.#medium = medium.child;
    this.#mediumAddress = medium.address;
  }

  /** Stops all radios. Starts the medium and `radios` with a new key, and with `states` or without any. */
  async replaceKey(states = undefined, radios = [...this.radios.keys()]) {
    for (const radio of this.radios.keys()) await this.killRadio(radio);
    this.#medium.kill("SIGKILL");
    await once(this.#medium, "exit");
    renameSync(join(this.#directory, "incident.key"), join(this.#directory, "previous.key"));
    runRidgeline(this.#directory, "keygen incident.key");
    await this.#startMedium();
    if (states) this.#options += " --previous-key-file previous.key";
    for (const radio of radios) await this.startRadio(radio, states?.[radio] ?? null);
  }

  /** A restart keeps the address. `state` replaces the state file, and `null` removes it. */
  async startRadio(radio, state = undefined) {
    if (state === null) rmSync(this.#getStatePath(radio));
    if (state) writeFileSync(this.#getStatePath(radio), state);
    const address = this.radios[radio] ? new URL(this.radios[radio].url).host : `${this.#host}:0`;
    this.radios[radio] = await startServer(
      this.#directory,
      `radio ${this.#options} --radio-count ${this.#radioCount} --medium ${this.#mediumAddress} ` +
        `--id ${radio} --state-directory state${radio} --http ${address}` +
        (radio === this.#commandRadio
          ? " --command-secret-file command.secret --command-index 0"
          : ""),
      "KILL",
    );
  }

  async killRadio(radio) {
    const { child } = this.radios[radio];
    child.kill("SIGKILL");
    await once(child, "exit");
  }

  #getStatePath(radio) {
    return join(this.#directory, `state${radio}`, "state.bin");
  }

  readState(radio) {
    return readFileSync(this.#getStatePath(radio));
  }

  async getView(radio) {
    return (await fetch(`${this.radios[radio].url}/api/view`)).json();
  }

  /** Returns the entry of `subject` on the map of `observer`, once it satisfies `predicate`. */
  waitForEntry(observer, subject, predicate) {
    return waitUntil(async () => {
      const entry = (await this.getView(observer)).entries[subject];
      return predicate(entry) && entry;
    });
  }

  waitForEcho(radio) {
    return waitUntil(
      async () => (await this.getView(radio)).own_status.emergency_delivery === "echoed",
    );
  }

  /** Proves a sync only if no other radio runs, since an echo acknowledges a request too. */
  waitForStorage(radio) {
    return waitUntil(async () => (await this.getView(radio)).own_status.is_emergency_acknowledged);
  }

  /** Waits for the end of a sync that starts after this call. */
  async waitForSync(radio) {
    const getStartCount = async () => {
      const metrics = await (await fetch(`${this.radios[radio].url}/metrics`)).text();
      return Number(/^ridgeline_syncs_total (\S+)/m.exec(metrics)[1]);
    };
    const startCount = await getStartCount();
    await waitUntil(async () => (await getStartCount()) >= startCount + 2);
  }

  /** Raises or clears the flag of `radio`, and waits for the echo. Other maps can follow later. */
  async setEmergency(radio, isRaised) {
    await fetch(`${this.radios[radio].url}/api/emergency`, { method: isRaised ? "PUT" : "DELETE" });
    await this.waitForEcho(radio);
  }
}
