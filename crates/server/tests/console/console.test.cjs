// Tests the console in a real browser, against a real cluster that suffers faults.
// Run it with scripts/test-console.sh. The steps run in order, and share one cluster and one page.

const assert = require("node:assert/strict");
const { execFileSync, spawn } = require("node:child_process");
const { once } = require("node:events");
const fs = require("node:fs");
const path = require("node:path");
const readline = require("node:readline");
const { after, before, test } = require("node:test");
const { chromium } = require("playwright-core");

const { MENDLOG, BROWSER, OUT } = process.env;
const ACCOUNT = "770012345";
const REFERENCE = "Secret invoice";

// A loopback address for this process alone, so that other clusters on this machine cannot conflict.
const host = `127.${128 + (process.pid >> 16)}.${(process.pid >> 8) & 255}.${process.pid & 255}`;
const env = { MENDLOG_ADDRESSES: [0, 1, 2, 3, 4, 5].map((at) => `${host}:${7400 + at}`).join(), MENDLOG_DEADLINE: "60s" };
const mendlog = (...args) => execFileSync(MENDLOG, args, { env, encoding: "utf8" });

const [replicas, complaints, requests] = [[], [], []];
let data, dev, load, browser, page, address;

const card = (replica) => page.locator("#replicas article").nth(replica);
const sees = (locator, hasText) => locator.filter({ hasText }).first().waitFor();

before(async () => {
  data = fs.mkdtempSync(path.join(OUT, "data-"));
  dev = spawn(MENDLOG, ["dev", "--data", data, "--listen", `${host}:7400`], { env, stdio: ["ignore", "pipe", "inherit"] });
  for await (const line of readline.createInterface(dev.stdout)) {
    const row = line.match(/^ *\d+ +\S+:\d+ +(\d+) /);
    if (row) replicas.push(Number(row[1]));
    address ??= line.match(/console is at (\S+)/)?.[1];
    if (line.includes("Ctrl-C")) break;
  }
  mendlog("account", "create", ACCOUNT, "2", "--bank", "1", "--currency", "GBP", "--overdraft-limit", "100");
  mendlog("pay", "--from", ACCOUNT, "--to", "2", "--amount", "5", "--reference", REFERENCE);

  browser = await chromium.launch({ executablePath: BROWSER });
  page = await browser.newPage({ viewport: { width: 1440, height: 900 } });
  page.setDefaultTimeout(60_000);
  page.on("pageerror", (error) => complaints.push(error.message));
  page.on("console", (message) => message.type() === "error" && complaints.push(message.text()));
  page.on("request", (request) => requests.push(request.url()));
  await page.goto(address);
});

after(async () => {
  await browser?.close();
  // The replicas exit when `mendlog dev` does.
  [load, dev].forEach((child) => child?.kill("SIGKILL"));
  fs.rmSync(data, { recursive: true, force: true, maxRetries: 10 });
});

test("it shows six replicas, one of them the primary", async () => {
  await sees(page.locator("#verdict"), "Healthy");
  await page.waitForFunction(() => {
    const roles = [...document.querySelectorAll("[data-field=role]")].map((role) => role.textContent);
    return roles.sort().join() === "Backup,Backup,Backup,Backup,Backup,Primary";
  });
});

test("it plots traffic that goes to another replica, and forecasts the disk from it", async () => {
  const flags = ["--rate", "300", "--clients", "2", "--accounts", "100", "--duration", "5m", "--threads", "1"];
  load = spawn(MENDLOG, ["bench", ...flags, "--addresses", `${host}:7403`], { env, stdio: "ignore" });

  await sees(page.locator("#rate strong"), /^[23]\d\d$/);
  await sees(page.locator("#wait strong"), /\d ms$/);
  await sees(card(3).locator("[data-field=rate]"), /^[23]\d\d /);
  await sees(card(0).locator("[data-field=rate]"), /^0 /);
  await sees(page.locator("#disk p"), "fills first");
  for (const series of ["entries", "p50", "p99"]) {
    const drawn = (lines) => [...document.querySelectorAll(lines)].some((line) => line.getBBox().height > 0);
    await page.waitForFunction(drawn, `.line[data-series=${series}]`);
  }
});

test("it shows damage that a peer found and repaired", async () => {
  const directory = path.join(data, "replica-4");
  const { file, offset } = JSON.parse(mendlog("inspect", "--data", directory, "--position", "3", "--json"));
  const log = fs.openSync(path.join(directory, file), "r+");
  fs.writeSync(log, "rot", offset);
  fs.fsyncSync(log);
  mendlog("scrub");

  await sees(card(4), "1 found, 1 repaired");
  await sees(page.locator("#damage strong"), /^1$/);
  await page.screenshot({ path: path.join(OUT, "console.png") });
});

test("it says when the archive falls behind, and when it has caught up", async () => {
  const archive = path.join(data, "archive");
  await sees(card(0).locator("[data-field=archive]"), "up to date");
  fs.renameSync(archive, `${archive}-unmounted`);
  await sees(page.locator("#verdict"), "The archive is behind");
  await sees(page.locator("#troubles li"), "store 0 of the archive is failing");
  await sees(card(0).locator("[data-field=archive]"), /\d s behind/);

  fs.renameSync(`${archive}-unmounted`, archive);
  await sees(page.locator("#verdict"), "Healthy");
});

test("it says when a replica falls silent, when writes stop, and when all is well again", async () => {
  process.kill(replicas[5], "SIGSTOP");
  await sees(card(5), "Silent");
  await sees(page.locator("#verdict"), "5 of 6 replicas in touch");

  [1, 2].forEach((at) => process.kill(replicas[at], "SIGSTOP"));
  await sees(page.locator("#verdict"), "Writes are refused");
  await sees(page.locator("#troubles li"), "start or reconnect the others");
  await page.screenshot({ path: path.join(OUT, "trouble.png") });

  [1, 2, 5].forEach((at) => process.kill(replicas[at], "SIGCONT"));
  await sees(page.locator("#verdict"), "Healthy");
  await page.locator("#troubles li").first().waitFor({ state: "detached" });
});

test("it fits a phone", async () => {
  await page.setViewportSize({ width: 375, height: 800 });
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 375);
});

test("it had no errors, asked nothing of any other host, and was told nothing of any account", async () => {
  assert.deepEqual(complaints, []);
  assert.deepEqual(requests.filter((url) => !url.startsWith(address)), []);
  for (const url of new Set([...requests, `${address}metrics`])) {
    assert.doesNotMatch(await (await fetch(url)).text(), new RegExp(`\\b${ACCOUNT}\\b|${REFERENCE}`));
  }
});

test("it does not go on looking healthy when its own replica has gone", async () => {
  dev.kill("SIGKILL");
  await once(dev, "exit");
  await sees(page.locator("#verdict"), "does not answer");
});
