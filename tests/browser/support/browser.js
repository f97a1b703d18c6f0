import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { chromium } from "playwright-core";

export const DESKTOP = { viewport: { width: 1280, height: 800 } };
export const PHONE = {
  viewport: { width: 390, height: 760 },
  deviceScaleFactor: 2,
  isMobile: true,
  hasTouch: true,
};

/** Starts the browser that `CHROMIUM` names, by default `chromium` on `PATH`. */
export function launchBrowser() {
  const executablePath =
    process.env.CHROMIUM ??
    execFileSync("sh", ["-c", "command -v chromium"], { encoding: "utf8" }).trim();
  return chromium.launch({ executablePath, args: ["--disable-quic"] });
}

/** Runs in the page. Keeps the labels and circles of the map's last frame in `window.scene`. */
function recordScene() {
  const prototype = CanvasRenderingContext2D.prototype;
  const observeCalls = (method, record) => {
    const original = prototype[method];
    prototype[method] = function (...values) {
      if (this.canvas.className === "scene") record(this, ...values);
      return original.apply(this, values);
    };
  };
  observeCalls("scale", () => (window.scene = { labels: [], labelOrigins: [], circles: [] }));
  observeCalls("fillText", (context, text, x, y) => {
    window.scene.labels.push(text.replace(/[\u2068\u2069]/g, ""));
    window.scene.labelOrigins.push({ x, y, width: context.measureText(text).width });
  });
  observeCalls("arc", (_, x, y, radius) => window.scene.circles.push({ x, y, radius }));
}

/**
 * Opens a blank page for the test `context`. The test fails if a script throws, violates the content
 * security policy, or requests a URL that does not start with `allowedUrl`.
 */
export async function createPage(context, browser, allowedUrl, device = DESKTOP) {
  const page = await browser.newPage(device);
  const problems = [];
  page.on("pageerror", (error) => problems.push(error.message));
  page.on("console", (message) => {
    if (message.text().includes("Content Security Policy")) problems.push(message.text());
  });
  page.on("request", (request) => {
    if (!request.url().startsWith(allowedUrl) && !request.url().startsWith("data:")) {
      problems.push(`unexpected request for ${request.url()}`);
    }
  });
  await page.addInitScript(recordScene);
  context.after(async () => {
    await page.close();
    assert.deepEqual(problems, []);
  });
  return page;
}

/** Waits until the element at `selector` is visible and contains `text`. */
export function waitForText(page, selector, text, timeout = 30_000) {
  return page.locator(selector).filter({ hasText: text }).first().waitFor({ timeout });
}

export function hasHorizontalOverflow(page) {
  return page.evaluate(
    () => document.documentElement.scrollWidth > document.documentElement.clientWidth,
  );
}

/** Sets each status count to four digits, and returns true if one then exceeds its box. */
export function hasCountOverflow(page) {
  return page.locator(".counts").evaluate((list) => {
    for (const count of list.querySelectorAll("b")) count.textContent = "2000";
    return [list.parentElement, list, ...list.children].some(
      (element) => element.scrollWidth > element.clientWidth,
    );
  });
}

/** Waits until `page` shows a view that it requested after this call. */
export async function waitForRefresh(page) {
  for (let count = 0; count < 3; count++) await page.waitForResponse("**/api/view");
}

/** Returns the number of elements at `selector` that are neither clipped nor covered. */
export function countVisible(page, selector) {
  return page.locator(selector).evaluateAll(
    (elements) =>
      elements.filter((element) => {
        const { left, right, top, bottom } = element.getBoundingClientRect();
        const [x, y] = [(left + right) / 2, (top + bottom) / 2];
        const points = [
          [x, top + 2],
          [x, bottom - 2],
          [left + 2, y],
          [right - 2, y],
        ];
        return points.every((point) => element.contains(document.elementFromPoint(...point)));
      }).length,
  );
}
