// Drives the dashboard of a real, secured cluster in headless Chromium.
// It needs NEARFIELD_BINARY, and either `chromium` on PATH or its path in CHROMIUM.

import assert from "node:assert/strict";
import { execFile, execSync, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import { chromium } from "playwright-core";

const BINARY = process.env.NEARFIELD_BINARY ?? "nearfield";
const MARKUP = "<img src=x id=injected>";
const directory = mkdtempSync(join(tmpdir(), "nearfield-dashboard-"));
const functionsDirectory = mkdtempSync(join(tmpdir(), "nearfield-dashboard-functions-"));
const inventoryPath = join(directory, "cluster.json");
const cluster = spawn(BINARY, ["up", "--secure", "--compute-nodes=3", "--data-dir", directory], {
  stdio: ["ignore", "ignore", "inherit"],
});
const clusterExit = once(cluster, "exit");
/** @type {import("playwright-core").Browser} */
let browser;
/** @type {import("playwright-core").Page} */
let page;
/** @type {string[]} */
const pageErrors = [];

/** @param {string[]} commandArguments */
async function runCommand(...commandArguments) {
  return (await promisify(execFile)(BINARY, [...commandArguments, "--data-dir", directory])).stdout;
}

/**
 * @param {string} name
 * @param {object} params
 */
function callFunction(name, params, deadline = "30s") {
  return runCommand("call", name, "--params", JSON.stringify(params), "--deadline", deadline);
}

/**
 * @param {string} selector
 * @param {string | RegExp} text
 */
function waitForText(selector, text) {
  return page.locator(selector, { hasText: text }).first().waitFor();
}

/** @param {string} name */
function getNodeUrl(name) {
  /** @type {{ name: string, http_address: string }[]} */
  const nodes = JSON.parse(readFileSync(inventoryPath, "utf8")).nodes;
  return `https://${nodes.find((node) => node.name === name)?.http_address}`;
}

/**
 * Opens a second page that receives `overview`, a copy of the cluster's, with the test's edits.
 * @param {import("node:test").TestContext} context
 */
async function openScriptedPage(context) {
  const url = getNodeUrl("controller-0");
  /** @type {Overview} */
  const overview = await (await page.request.get(`${url}/v1/overview`)).json();
  const scriptedPage = await openViewerPage();
  context.after(() => scriptedPage.close());
  await scriptedPage.route("**/v1/overview", (route) => route.fulfill({ json: overview }));
  await scriptedPage.goto(url);
  overview.device_connections = 100;
  const waitForUpdate = () => scriptedPage.getByText(`${++overview.device_connections} device connections`).waitFor();
  await waitForUpdate();
  return { scriptedPage, overview, waitForUpdate };
}

/**
 * Returns the port's 570 nodes in three zones, all ready.
 * @returns {NodeSummary[]}
 */
function createPortNodes() {
  return Object.entries({ edge: 510, compute: 45, "zone-router": 6, controller: 9 }).flatMap(([role, count]) =>
    Array.from({ length: count }, (_, index) => ({
      name: `${role}-${index}`,
      role,
      zone: `zone-${index % 3}`,
      state: "ready",
      reason: null,
      pending_entries: 0,
      used_slots: 0,
      total_slots: role === "compute" ? 12 : 0,
      disk_days_left: null,
    })),
  );
}

function openViewerPage() {
  const password = readFileSync(join(directory, "credentials/monitor.token"), "utf8").trim();
  return browser.newPage({ ignoreHTTPSErrors: true, httpCredentials: { username: "viewer", password } });
}

/**
 * Finds and selects a cell in one task. An update can replace it between the two steps of `selectText`.
 * @param {import("playwright-core").Page} target
 * @param {string} selector
 * @param {string} text
 */
function selectCell(target, selector, text) {
  return target.evaluate(
    ({ selector, text }) => {
      const cell = [...document.querySelectorAll(selector)].find((cell) => cell.textContent.includes(text));
      if (!cell) throw new Error(`no ${selector} contains ${text}`);
      getSelection()?.selectAllChildren(cell);
    },
    { selector, text },
  );
}

before(async () => {
  while (!existsSync(inventoryPath) && cluster.exitCode === null) await sleep(50);
  const executablePath = process.env.CHROMIUM ?? execSync("command -v chromium").toString().trim();
  browser = await chromium.launch({ executablePath });
  page = await openViewerPage();
  page.on("pageerror", (error) => pageErrors.push(error.message));
  page.on("console", (message) => message.type() === "error" && pageErrors.push(message.text()));
  await page.goto(getNodeUrl("controller-0"));
});

after(async () => {
  cluster.kill("SIGTERM");
  await Promise.all([browser?.close(), clusterExit]);
  for (const path of [directory, functionsDirectory]) rmSync(path, { recursive: true });
});

test("shows every node in its zone, only to a viewer with a token", async () => {
  await waitForText("#health", "All 15 nodes ready");
  assert.equal(await page.locator("#zones > section").count(), 3);
  assert.equal(await page.locator(".cell.ready").count(), 15);
  await page.getByTitle(/^edge-1:/).click();
  await waitForText("#node-detail", "edge-1: ready");
  await page.getByLabel("Find a node").fill("compute-1");
  assert.equal(await page.locator(".cell:not(.filtered)").count(), 1);
  await waitForText("#node-detail", /compute-1: ready.* slots/);

  const anonymous = await browser.newContext({ ignoreHTTPSErrors: true });
  assert.equal((await anonymous.request.get(`${getNodeUrl("controller-0")}/v1/overview`)).status(), 401);
});

test("shows the request rate, the latency and the work saved", async () => {
  const params = { chunks: ["ab".repeat(32)], crop: { x: 0, y: 0, width: 8, height: 8 }, model_version: "1" };
  await Promise.all([
    waitForText("#tiles .card", /Requests\/s(0\.)?[1-9]/),
    waitForText("#tiles .card", /p99 latency[\d.]+ [mµ]?s\/port\/ocr-container-id/),
    ...Array.from({ length: 10 }, () => callFunction("/port/ocr-container-id", params)),
  ]);
  await waitForText("#tiles .card", "Work saved90%");
  assert.match((await page.locator("#latency-chart path").first().getAttribute("d")) ?? "", /^M[\d.]+,[\d.]+/);
});

test("shows the progress of a running plan", async () => {
  const containers = Array.from({ length: 2500 }, (_, index) => ({ id: `${index}`, weight_kg: 1, departure: 1 }));
  await assert.rejects(callFunction("/port/stack-plan", { manifest: { containers } }, "1s"), /deadline-exceeded/);
  await waitForText("#executions tr", "/port/stack-plan");
  const fraction = Number(await page.locator("#executions progress").getAttribute("value"));
  const laterFraction = Number(
    await page.locator(`#executions progress:not([value="${fraction}"])`).getAttribute("value"),
  );
  assert.ok(fraction > 0 && fraction < laterFraction && laterFraction <= 1, `${fraction}, then ${laterFraction}`);
});

test("shows a device's text in a failure as text", async () => {
  const token = readFileSync(join(directory, "credentials/admin.token"), "utf8").trim();
  const response = await page.request.post(`${getNodeUrl("edge-0")}/v1/call/port/ocr-container-id`, {
    headers: { Authorization: `Bearer ${token}` },
    data: `{"${MARKUP}": 1, "${MARKUP}": 2}`,
  });
  assert.equal(response.status(), 400);
  await waitForText("#failures tr", MARKUP);
  assert.equal(await page.locator("#injected").count(), 0);
  const [, , functionCell, , , messageCell] = await page
    .locator("#failures tr", { hasText: MARKUP })
    .locator("td")
    .all();
  assert.equal(await functionCell?.textContent(), "/port/ocr-container-id");
  assert.ok(await messageCell?.evaluate((cell) => cell.scrollWidth <= cell.clientWidth));
});

test("shows the rate, the merged share and the latency that bench measures", async () => {
  const benchArguments = ["--workload=distinct", "--rate=150", "--devices=10", "--duration=10s", "--json"];
  const bench = runCommand("bench", ...benchArguments);
  await sleep(8000);
  const row = page.locator("#versions tr", { hasText: "/port/ocr-container-id" });
  await row.getByText(/^~?[\d,]+ \([\d.]+ k?B\)$/).waitFor();
  const [, , rate = "", merged] = await row.locator("td").allTextContents();
  /** @type {Overview} */
  const overview = await (await page.request.get(`${getNodeUrl("controller-0")}/v1/overview`)).json();
  const report = JSON.parse(await bench);
  const traffic = overview.recent_traffic.find((version) => version.function === "/port/ocr-container-id");
  const latencyRatio = (traffic?.latency?.p50_ms ?? 0) / report.latency_ms["/port/ocr-container-id"].p50;
  assert.ok(Math.abs(Number(rate) / (report.requests / 10) - 1) < 0.3, `${rate} requests/s`);
  assert.equal(merged, "0%");
  assert.ok(Math.abs(latencyRatio - 1) < 0.3, `the page's p50 is ${latencyRatio} times that of bench`);
  await waitForText("#stages tr", "/port/ocr-container-id");
  await waitForText("#slow-requests tr", /compute-\d \(run\)/);
  assert.ok(await page.locator(".scroll:has(#slow-requests)").evaluate((box) => box.scrollWidth <= box.clientWidth));
});

test("names a canary that fails every call, in the page and in status, beside another function's failure", async () => {
  const deployVersion = (/** @type {string} */ version, /** @type {string} */ script) => {
    const command = JSON.stringify(["sh", "-c", script]);
    const path = join(functionsDirectory, "functions.toml");
    writeFileSync(
      path,
      `[[function]]\nname = "/port/weigh"\nversion = "${version}"\nkind = "program"\ncommand = ${command}\n`,
    );
    return runCommand("function", "deploy", path);
  };
  await deployVersion("1", "echo 1");
  await runCommand("function", "activate", "/port/weigh", "1");
  await deployVersion("2", `echo ${"unbroken".repeat(150)}-end >&2; exit 1`);
  await runCommand("function", "activate", "/port/weigh", "2", "--share", "50%");
  for (let index = 0; index < 40; index++) await callFunction("/port/weigh", { index }).catch(() => {});

  await waitForText("#health.error", "runs of version 2 of /port/weigh have failed");
  assert.match(await runCommand("status"), /OUTAGE: .* runs of version 2 of \/port\/weigh have failed/);
  await waitForText("#versions tr", /\/port\/weigh1 \(active, 50%\)/);
  await waitForText("#versions tr", /\/port\/weigh2 \(canary, 50%\)[\d.]+––100%/);
  await waitForText("#failures tr", "unbroken-end");
  await waitForText("#failures tr", MARKUP);
});

test("gives a failure's version, and a digest that inspect accepts", async () => {
  const row = page.locator("#failures tr", { hasText: "unbroken-end" }).first();
  assert.match(await row.innerText(), /\/port\/weigh 2 /);
  const digest = (await row.locator(".digest").textContent()) ?? "";
  const output = await runCommand("inspect", "/port/weigh", "--function-version=2", `--params-sha256=${digest}`);
  assert.match(output, /Outcome: saved function-error/);
});

test("shows a whole failure at every width, and keeps its selection across updates", async () => {
  const message = page.locator("#failures td", { hasText: "unbroken-end" }).first();
  await selectCell(page, "#failures td", "unbroken-end");
  for (const width of [390, 800, 1440]) {
    await page.setViewportSize({ width, height: 800 });
    assert.ok(await message.evaluate((cell) => cell.getBoundingClientRect().right <= innerWidth));
    assert.ok(await message.evaluate((cell) => cell.scrollWidth <= cell.clientWidth));
  }
  await page.locator("#updated", { hasNotText: (await page.locator("#updated").textContent()) ?? "" }).waitFor();
  assert.match(await page.evaluate(() => String(getSelection())), /unbroken-end/);
  await page.evaluate(() => getSelection()?.removeAllRanges());
  await runCommand("function", "activate", "/port/weigh", "1");
  await waitForText("#health.good", "All 15 nodes ready");
});

test("fits a phone's screen and reports no script or policy error", async () => {
  await page.setViewportSize({ width: 390, height: 800 });
  assert.ok((await page.evaluate(() => document.documentElement.scrollWidth)) <= 390);
  assert.deepEqual(pageErrors, []);
});

test("says that a table is paused for as long as text in it is selected", async (context) => {
  const { scriptedPage, overview, waitForUpdate } = await openScriptedPage(context);
  await selectCell(scriptedPage, "#versions td", "/port/ocr-container-id");
  for (const version of overview.versions) version.expected_workers = 987;
  await waitForUpdate();
  const card = scriptedPage.locator(".card:has(#versions)");
  assert.match(await card.innerText(), /Paused/);
  await scriptedPage.evaluate(() => getSelection()?.removeAllRanges());
  await waitForUpdate();
  assert.match(await card.innerText(), /of 987/);
  assert.doesNotMatch(await card.innerText(), /Paused/);
});

test("calls the rates unknown in the first update after a gap between polls", async (context) => {
  const { scriptedPage, overview, waitForUpdate } = await openScriptedPage(context);
  assert.ok(overview.interval);
  overview.interval.seconds = 120;
  await waitForUpdate();
  assert.match(await scriptedPage.locator("#tiles .card", { hasText: "Requests/s" }).innerText(), /Requests\/s\s+–/);
  assert.match(await scriptedPage.locator("#versions").innerText(), /\(active\)\s+unknown/);
});

test("the total of failures is unknown without edge routers", async (context) => {
  const { scriptedPage, overview, waitForUpdate } = await openScriptedPage(context);
  for (const node of overview.nodes) if (node.role === "edge") node.state = "unreachable";
  Object.assign(overview.totals, { busy: 0, failures: 0 });
  await waitForUpdate();
  const text = await scriptedPage.locator("#tiles .card", { hasText: "Busy or failed/s" }).innerText();
  assert.match(text, /totals unknown/);
});

test("a merged request lists no stage longer than its latency", async (context) => {
  const { scriptedPage, overview, waitForUpdate } = await openScriptedPage(context);
  const request = {
    unix_ms: overview.unix_ms,
    function: "/port/stack-plan",
    params_sha256: "ab".repeat(32),
    device: "crane-17",
    edge: "edge-0",
    node: "compute-0",
    source: "merged",
    latency_us: 2e6,
    stage_us: { run: 10e6 },
  };
  Object.assign(overview, { slow_requests: [request] });
  await waitForUpdate();
  const text = await scriptedPage.locator("#slow-requests tr", { hasText: "crane-17" }).innerText();
  assert.doesNotMatch(text, /run: 10 s/);
});

test("is stale 3 s after the last response, and still names that response's outage", async (context) => {
  const { scriptedPage, overview, waitForUpdate } = await openScriptedPage(context);
  await scriptedPage.clock.install();
  overview.outages = ["no edge router is ready"];
  await waitForUpdate();
  await scriptedPage.route("**/v1/overview", () => {});
  await scriptedPage.waitForRequest("**/v1/overview");
  await scriptedPage.clock.runFor(3000);
  assert.match(await scriptedPage.locator("#health.error").innerText(), /^Stale: .* no edge router is ready/);
  assert.equal(await scriptedPage.locator("main.stale").count(), 1);
});

test("names two failed nodes of 570 on a phone's first screen", async (context) => {
  const { scriptedPage, overview, waitForUpdate } = await openScriptedPage(context);
  await scriptedPage.setViewportSize({ width: 390, height: 660 });
  overview.nodes = createPortNodes();
  await waitForUpdate();
  assert.equal(await scriptedPage.locator(".card:has(#problems)").isVisible(), false);
  const names = ["edge-400", "compute-44"];
  for (const node of overview.nodes) {
    if (names.includes(node.name)) Object.assign(node, { state: "unreachable", reason: "connection refused" });
  }
  await waitForUpdate();
  for (const name of names) {
    const box = await scriptedPage.locator("#problems li", { hasText: name }).boundingBox();
    assert.ok(box && box.y + box.height < 330, `${name} is at y = ${box?.y}`);
  }
  assert.ok((await scriptedPage.evaluate(() => document.documentElement.scrollWidth)) <= 390);
});

test("keeps the keyboard focus on a node across updates, and when another node is removed", async (context) => {
  const { scriptedPage, overview, waitForUpdate } = await openScriptedPage(context);
  overview.nodes = createPortNodes();
  await waitForUpdate();
  const getFocusedTitle = async () =>
    (await scriptedPage.evaluate(() => document.activeElement?.getAttribute("title"))) ?? "";
  await scriptedPage.getByLabel("Find a node").focus();
  await scriptedPage.keyboard.press("Tab");
  await scriptedPage.keyboard.press("Tab");
  await waitForUpdate();
  assert.match(await getFocusedTitle(), /^edge-3:/);
  overview.nodes.shift();
  await waitForUpdate();
  assert.match(await getFocusedTitle(), /^edge-3:/);
  await scriptedPage.keyboard.press("Enter");
  assert.match(await scriptedPage.locator("#node-detail").innerText(), /^edge-3: ready/);
});

test("highlights a canary that fails 58% of its calls, and lists its function first", async (context) => {
  const { scriptedPage, overview, waitForUpdate } = await openScriptedPage(context);
  const version = overview.versions.findLast((version) => version.function === "/port/weigh");
  const traffic = overview.recent_traffic.find(
    (traffic) => traffic.function === "/port/weigh" && traffic.version === "2",
  );
  assert.ok(version && traffic);
  Object.assign(version, { gets_requests: true, is_failing: false, share_ppm: 50_000 });
  Object.assign(traffic, { results: { run: 42, merged: 0, cached: 0, stored: 0 }, busy: 0, failures: 58 });
  await waitForUpdate();
  assert.match(await scriptedPage.locator("#health.warning").innerText(), /version 2 of \/port\/weigh has failed 58%/);
  assert.deepEqual(await scriptedPage.locator("#versions .badge").allInnerTexts(), ["2 (canary, 5%)", "58%"]);
  assert.match(await scriptedPage.locator("#versions").innerText(), /^\/port\/weigh/);
  traffic.failures = 4;
  await waitForUpdate();
  assert.doesNotMatch(await scriptedPage.locator("#health").innerText(), /has failed/);
  assert.equal(await scriptedPage.locator("#versions .badge").count(), 0);
});

test("says that a table has more rows or columns than it shows", async (context) => {
  const { scriptedPage, overview, waitForUpdate } = await openScriptedPage(context);
  const hint = scriptedPage.locator(".card:has(#versions) .scroll-hint");
  const [version] = overview.versions;
  assert.ok(version);
  assert.equal(await hint.textContent(), "");
  overview.versions = Array.from({ length: 30 }, (_, index) => ({ ...version, function: `/port/function-${index}` }));
  await waitForUpdate();
  assert.equal(await hint.innerText(), "Scroll to see all 30 rows");
  await scriptedPage.setViewportSize({ width: 390, height: 800 });
  await waitForUpdate();
  assert.equal(await hint.innerText(), "Scroll to see all 30 rows and all columns");
});

test("warns of a disk with under a day left", async (context) => {
  const { scriptedPage, overview, waitForUpdate } = await openScriptedPage(context);
  overview.nodes = createPortNodes().map((node) => ({ ...node, disk_days_left: node.role === "compute" ? 1.5 : null }));
  await waitForUpdate();
  assert.equal(await scriptedPage.locator("#health.good").innerText(), "All 570 nodes ready");
  for (const node of overview.nodes) {
    node.disk_days_left = { "compute-3": 0.9, "compute-7": 0.25 }[node.name] ?? node.disk_days_left;
  }
  await waitForUpdate();
  assert.match(await scriptedPage.locator("#health.warning").innerText(), /compute-7 will be full in 6 hours.* 1 more/);
  assert.equal(await scriptedPage.locator("#tiles .warning").innerText(), "6 hours");
});

test("links to each of several sites, with its health", async (context) => {
  assert.equal(await page.locator("#sites").isVisible(), false);
  const { scriptedPage, overview } = await openScriptedPage(context);
  overview.sites = ["main", "east"];
  const outages = ["no edge router is ready"];
  await scriptedPage.route(/overview\?site=east$/, (route) =>
    route.fulfill({ json: { ...overview, site: "east", outages } }),
  );
  await scriptedPage.locator("#sites a[aria-current]", { hasText: "main: " }).waitFor();
  await scriptedPage.locator("#sites a.error", { hasText: `east: Outage: ${outages[0]}` }).click();
  await scriptedPage.locator("#sites a[aria-current]", { hasText: "east: " }).waitFor();
  await scriptedPage.locator("#health.error", { hasText: outages[0] }).waitFor();
});

test("marks its data as stale while the controller is paused, first in amber and then in red", async () => {
  await runCommand("fault", "pause", "controller-0");
  await waitForText("#health.warning", "Stale: no update from this controller since");
  assert.equal(await page.locator("main.stale").count(), 1);
  await waitForText("#health.error", "Stale: no update from this controller since");
  await runCommand("fault", "resume", "controller-0");
  await page.locator("main:not(.stale)").waitFor();
});

test("names a failed node, marks old data, and recovers with its controller", async () => {
  await runCommand("fault", "kill", "edge-2");
  await waitForText("#problems li", "edge-2 in zone-2 is unreachable");
  assert.equal(await page.locator(".cell.unreachable").count(), 1);
  await runCommand("fault", "kill", "controller-0");
  await page.locator("main.stale").waitFor();
  await runCommand("fault", "restart", "controller-0");
  await waitForText("#health", "14 of 15 nodes ready");
});

test("shows a node that joins, and then its loss", async () => {
  await runCommand("add-node", "compute");
  await waitForText("#health", "15 of 16 nodes ready");
  await runCommand("fault", "kill", "compute-3");
  await waitForText("#problems li", /compute-3 in .* is unreachable/);
});

test("keeps a function's row without its nodes, and calls traffic unknown without edge routers", async () => {
  for (const name of ["compute-0", "compute-1", "compute-2", "edge-0", "edge-1"])
    await runCommand("fault", "kill", name);
  await waitForText("#health.error", "version 1 of /port/weigh has no ready worker");
  await waitForText("#versions tr", /\/port\/weigh1 \(active\)unknown.*0 of 0/);
  await waitForText("#failure-note", "Unknown for 3 of 3 edge routers");
  await waitForText("#failures tr", MARKUP);
  await waitForText("#health.error", "no edge router is ready");
});

test("lists an edge router's failures again after its restart", async () => {
  await runCommand("fault", "restart", "edge-0");
  // Until the edge router answers, the rows are those from before its restart.
  await waitForText("#failure-note", "Unknown for 2 of 3 edge routers");
  await waitForText("#failures tr", MARKUP);
});

test("names the loss of the controllers' quorum in red", async () => {
  await runCommand("fault", "kill", "controller-1");
  await runCommand("fault", "kill", "controller-2");
  await waitForText("#health.error", "the controllers have no leader (1 of 3 answer)");
  await waitForText("#updated", "Leader none");
});

test("says that the viewer's token is revoked", async () => {
  await assert.rejects(runCommand("credentials", "revoke", "monitor"), /every running node has saved the revocation/);
  await waitForText("#health.error", /Access denied.*revoked/);
});
