// Measures the orders' API on a real command radio in a roster of 2,000, and its page at phone size.
// No other radio runs, so the page gets a view and receipts from this script.
// Usage: node benchmarks/orders.js

import { launchBrowser } from "../tests/browser/support/browser.js";
import { COMMAND_SECRET, startMedium, waitUntil } from "../tests/browser/support/mesh.js";
import {
  createDirectory,
  formatRosterCsv,
  runRidgeline,
  startServer,
} from "../tests/browser/support/ridgeline.js";
import { createEntries, createPeople, measurePage } from "./page_load.js";

const RADIO_COUNT = 2000;
const ORDER_COUNT = 6;
const REPETITION_COUNT = 200;

async function measureRequest(url, options, repetitionCount = REPETITION_COUNT) {
  const durationsMs = [];
  let body = "";
  for (let count = 0; count < repetitionCount; count++) {
    const startMs = performance.now();
    const response = await fetch(url, options);
    body = await response.text();
    if (!response.ok) throw new Error(`${url} returned ${response.status}: ${body}`);
    durationsMs.push(performance.now() - startMs);
  }
  durationsMs.sort((first, second) => first - second);
  const getQuantile = (share) => +durationsMs[Math.floor(share * repetitionCount)].toFixed(1);
  return { p50_ms: getQuantile(0.5), p99_ms: getQuantile(0.99), byte_count: body.length };
}

/** Returns `list` as if the receipts of `radioCount` radios had arrived, half with an acknowledgment. */
function addReceipts(list, radioCount) {
  const orders = list.orders.map(({ pending, ...order }) => ({
    ...order,
    acknowledged: pending.slice(0, radioCount / 2),
    delivered: pending.slice(radioCount / 2, radioCount),
    pending: pending.slice(radioCount),
  }));
  return { ...list, orders };
}

const directory = createDirectory({
  "scenario.toml": `duration_s = 600\ngnss.first_fix_s = 0\ngenerator.radio_count = ${RADIO_COUNT}\n`,
  "roster.csv": formatRosterCsv(createPeople(RADIO_COUNT)),
  "command.secret": COMMAND_SECRET,
});
runRidgeline(directory, "keygen incident.key");
// A post that starts after the incident gives no order until it hears another radio.
const startUnixS = Math.floor(Date.now() / 1000) + 10;
const options = `scenario.toml --key-file incident.key --incident-start ${startUnixS}`;
const medium = await startMedium(directory, options);
const post = await startServer(
  directory,
  `radio ${options} --id 0 --radio-count ${RADIO_COUNT} --roster roster.csv --state-directory state ` +
    `--medium ${medium.address} --http 127.0.0.1:0 --command-secret-file command.secret --command-index 0`,
  "KILL",
);
const headers = { Authorization: `Bearer ${COMMAND_SECRET}` };
const getList = async () => (await fetch(`${post.url}/api/orders`)).json();
const getOrderUrl = async (audience) =>
  `${post.url}/api/orders?kind=evacuate&${audience}&revision=${(await getList()).revision}`;
const body = "[[-9000,-9000],[9000,-9000],[0,9000]]";
await fetch(`${post.url}/api/zones/fire?format=plane`, { method: "PUT", headers, body });
const zone = "audience=zone&name=fire";
const postOptions = { method: "POST", headers };
await waitUntil(async () => (await fetch(await getOrderUrl("audience=everyone"), postOptions)).ok);
const rows = { "list of 1": await measureRequest(`${post.url}/api/orders`) };
for (let count = 1; count < ORDER_COUNT; count++) {
  rows[`give order ${count + 1}`] = await measureRequest(await getOrderUrl(zone), postOptions, 1);
}
const list = await getList();
rows[`list of ${ORDER_COUNT}`] = await measureRequest(`${post.url}/api/orders`);
rows["roll call"] = await measureRequest(`${post.url}/api/orders/${list.orders[0].id}`);
rows["preview"] = await measureRequest(`${post.url}/api/order-preview?kind=evacuate&${zone}`);
console.table(rows);
await fetch(`${post.url}/api/zones/fire`, { method: "DELETE", headers });

const browser = await launchBrowser();
const figures = {};
for (const selectors of [[], [".orders-button", ".order-row", "#order-people summary"]]) {
  let receiptCount = 200;
  const entries = createEntries(RADIO_COUNT, 100);
  figures[selectors.length ? "roll call open" : "closed"] = await measurePage(
    browser,
    post.url,
    entries,
    async (page) => {
      await page.route("**/api/orders", (route) =>
        route.fulfill({ json: addReceipts(list, (receiptCount += 20)) }),
      );
      for (const selector of selectors) await page.click(selector);
    },
  );
}
console.table(figures);
await browser.close();
await post.stop();
medium.child.kill();
