import { createPage, waitForRefresh } from "./browser.js";
import { Mesh } from "./mesh.js";

export const NO_GNSS_ON_RADIO_1 = '[[fault]]\nkind = "gnss_outage"\nat_s = 0\nradios = [1]\n';

export const isLive = (entry) => entry.status === "live";
export const getConfirmationTimeS = (entry) => entry.estimate_time_s - entry.age_s;

export const getCardPosition = (page) => page.locator("#details dd").nth(1).innerText();

/** Starts a mesh, and opens the page of radio 0. */
export async function openMeshPage(context, browser, options, device = undefined) {
  const mesh = await Mesh.start(context, options);
  const page = await createPage(context, browser, mesh.radios[0].url, device);
  await page.goto(mesh.radios[0].url);
  await waitForRefresh(page);
  return { mesh, page };
}
