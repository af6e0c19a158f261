// Tests the console in a real browser, against a real cluster that suffers faults.
// Run it with scripts/test-console.sh. The steps run in order, and share one cluster with TLS. `page` is the console
// of the --http port, and `operator` that of the client port, in a browser that has the operator's certificate.

const assert = require("node:assert/strict");
const { execFileSync, spawn, spawnSync } = require("node:child_process");
const { once } = require("node:events");
const fs = require("node:fs");
const os = require("node:os");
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
const mendlog = (...args) => execFileSync(MENDLOG, args, { env, encoding: "utf8", stdio: "pipe" });

const [replicas, complaints, requests] = [[], [], []];
let data, dev, load, browser, page, operator, address;

const card = (replica) => page.locator("#replicas article").nth(replica);
const sees = (locator, hasText) => locator.filter({ hasText }).first().waitFor();
const asBank = (bank) => ["--tls-cert", `${data}/certs/bank-${bank}.pem`, "--tls-key", `${data}/certs/bank-${bank}.key`];

// Waits until the console shows no problem, except perhaps that the real disk of this machine is short of room.
const seesAllWell = () =>
  page.waitForFunction(() => {
    const disk = document.querySelector("#disk strong").dataset.tone;
    return document.querySelector("#verdict").textContent.startsWith(`Serving, with 2 replicas to spare · ${disk ? "A disk is" : "Healthy"}`);
  });

// Opens a page in a browser that has imported a holder's certificate, made as docs/monitoring.md says.
async function openAs(holder) {
  const file = (extension) => `${data}/certs/${holder}.${extension}`;
  execFileSync("openssl", ["pkcs12", "-export", "-in", file("pem"), "-inkey", file("key"), "-out", file("p12"), "-passout", "pass:test"]);
  const clientCertificates = [{ origin: `https://${host}:7400`, pfxPath: file("p12"), passphrase: "test" }];
  const opened = await browser.newPage({ clientCertificates, ignoreHTTPSErrors: true, viewport: { width: 1440, height: 900 } });
  opened.setDefaultTimeout(60_000);
  return opened;
}

before(async () => {
  data = fs.mkdtempSync(path.join(OUT, "data-"));
  dev = spawn(MENDLOG, ["dev", "--tls", "--data", data, "--listen", `${host}:7400`], { env, stdio: ["ignore", "pipe", "inherit"] });
  for await (const line of readline.createInterface(dev.stdout)) {
    const row = line.match(/^ *\d+ +\S+:\d+ +(\d+) /);
    if (row) replicas.push(Number(row[1]));
    address ??= line.match(/console is at (\S+)/)?.[1];
    if (line.includes("Ctrl-C")) break;
  }
  env.MENDLOG_CONFIG = path.join(data, "operator.toml");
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
  await seesAllWell();
  await page.waitForFunction(() => {
    const roles = [...document.querySelectorAll("[data-field=role]")].map((role) => role.textContent);
    return roles.sort().join() === "Backup,Backup,Backup,Backup,Backup,Primary";
  });
});

test("it shows each replica's host and version", async () => {
  const version = mendlog("--version").trim().replace("mendlog ", "");
  await sees(card(4).locator("[data-field=host]"), `${os.hostname()}:7404`);
  await sees(card(4).locator("[data-field=version]"), version);
  await sees(card(4).locator("[data-field=site]"), /^[0-35](, [0-35])*$/);
  await sees(card(4).locator("[data-field=offers]"), /level \d+ · wire \d+/);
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

test("it shows the operator each bank's traffic and refusals, at all replicas together", async () => {
  await sees(page.locator("#banks > p"), "need the operator's certificate");
  operator = await openAs("operator");
  operator.on("pageerror", (error) => complaints.push(error.message));
  await operator.goto(`https://${host}:7400/`);
  assert.equal(await page.locator("#banks a").getAttribute("href"), operator.url());

  for (const port of [7401, 7402]) {
    const pay = (bank) => mendlog("pay", "--from", ACCOUNT, "--to", "2", "--amount", "1", "--addresses", `${host}:${port}`, ...asBank(bank));
    pay(1);
    assert.throws(() => pay(2), { status: 3 });
  }
  assert.throws(() => mendlog("scrub", "--addresses", `${host}:7405`, ...asBank(3)), /denied/);

  // Waits for a row with these cells after the bank's connections and its rate.
  const seesRow = (bank, cells) =>
    operator.waitForFunction(([bank, cells]) => {
      const rows = [...document.querySelectorAll("#banks tbody tr")].map((row) => [...row.cells].map((cell) => cell.textContent));
      return rows.some((row) => row[0] === bank && row.slice(3).join("|") === cells);
    }, [bank, cells]);
  await seesRow("1", "2|0|none");
  await seesRow("2", "0|2|none");
  await seesRow("3", "0|0|1\u00a0permission_denied");
  await sees(operator.locator("#banks tr", { hasText: "Operator" }).locator("td").nth(2), /^[23]\d\d$/);

  await operator.locator("#banks input").fill("2");
  await sees(operator.locator("#banks header span"), /^1 of/);
  await operator.locator("#banks input").fill("");
  assert.equal(await page.locator("#banks tbody tr").count(), 0);
});

test("a bank's certificate does not open it", async () => {
  const bank = await openAs("bank-1");
  assert.equal((await bank.goto(`https://${host}:7400/`)).status(), 403);
  await bank.close();
});

test("an auditor looks payments up, and sees positions, caps and proposals, and a monitor does not", async () => {
  const as = (holder, ...args) => JSON.parse(mendlog(...args, "--json", "--config", path.join(data, `${holder}.toml`)));
  const markup = "<img src=x onerror=alert(1)>";
  mendlog("account", "create", "71", "--bank", "7001", "--currency", "EUR", "--overdraft-limit", String(2n ** 62n));
  mendlog("account", "create", "72", "--bank", "7002", "--currency", "EUR");
  mendlog("bank", "cap", "7001", "--currency", "EUR", "--amount", "9007199254741003");
  const hold = as("operator-alice", "hold", "--from", "71", "--to", "72", "--amount", "9007199254740995", "--timeout", "1h", "--reference", markup);
  const proposal = as("operator-alice", "post", hold.id, "--amount", "9007199254740993", "--propose");

  const auditor = await openAs("auditor");
  auditor.on("pageerror", (error) => complaints.push(error.message));
  await auditor.goto(`https://${host}:7400/`);
  const lookUp = async (id) => {
    await auditor.locator("#payment input").fill(id);
    await auditor.keyboard.press("Enter");
  };
  await sees(auditor.locator("#proposals tbody tr"), new RegExp(`^${proposal.position}1.*alice$`));
  await lookUp(` ${hold.id.toUpperCase()} `);
  await sees(auditor.locator("#payment tbody tr"), `operator alicehold71729,007,199,254,740,995accepted, open${markup}`);

  const post = as("operator-bob", "approval", "grant", String(proposal.position));
  await lookUp(hold.id);
  await sees(auditor.locator("#payment tbody tr"), "accepted, posted 9,007,199,254,740,993");
  await lookUp(hold.id.slice(1));
  await sees(auditor.locator("#payment header"), "an ID is a UUID");
  assert.equal(await auditor.locator("#payment tbody tr").count(), 0);
  await lookUp(mendlog("new-id").trim());
  await sees(auditor.locator("#payment header"), "no transfer has this ID");
  await lookUp(as("operator-alice", "note", "--from", "71", "--to", "72", "--reference", "recall").id);
  await sees(auditor.locator("#payment tbody tr"), "note71720acceptedrecall");
  const retry = { position: "9", time: "9", outcome: "OUTCOME_TOO_OLD", transfer: { debitAccount: "71", creditAccount: "72" } };
  await auditor.route("**/GetTransfers", (route) => route.fulfill({ json: { entries: [retry], windowStart: "5" } }), { times: 1 });
  await lookUp(hold.id);
  await sees(auditor.locator("#payment header"), "may have been paid before the ID window");
  await lookUp(post.transfer.id);
  await sees(auditor.locator("#payment tbody tr"), "alice, approved by bob");
  await sees(auditor.locator("#positions tbody tr:first-child"), "7001EUR-9,007,199,254,740,993009,007,199,254,741,00310active");
  await auditor.locator("#proposals tbody tr").waitFor({ state: "detached" });
  await auditor.screenshot({ path: path.join(OUT, "ledger.png"), fullPage: true });

  const monitor = await openAs("monitor");
  await monitor.goto(`https://${host}:7400/`);
  // A caller that has only read is listed only while it is connected.
  await sees(monitor.locator("#banks tr"), "auditor");
  await auditor.close();
  for (const other of [monitor, page]) assert.ok(await other.locator("#ledger").isHidden());
  await monitor.close();
});

test("no page can write with the operator's certificate, not even the console", async () => {
  const request = { method: "POST", headers: { "content-type": "application/json" }, body: "{}" };
  const status = (request) => fetch("mendlog.v1.LedgerService/CreateTransfers", request).then((it) => it.status);
  assert.equal(await operator.evaluate(status, request), 403);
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
  await sees(page.locator("#events tr"), /4repaired .* from a peer/);
  await sees(operator.locator("#damage strong"), /^1$/);
  await operator.screenshot({ path: path.join(OUT, "console.png"), fullPage: true });
});

test("it says when the archive falls behind, and when it has caught up", async () => {
  const archive = path.join(data, "archive");
  await sees(card(0).locator("[data-field=archive]"), "up to date");
  fs.renameSync(archive, `${archive}-unmounted`);
  await sees(page.locator("#verdict"), "The archive is behind");
  await sees(page.locator("#troubles li"), "store 0 of the archive is failing");
  await sees(card(0).locator("[data-field=archive]"), /\d s behind/);

  fs.renameSync(`${archive}-unmounted`, archive);
  await seesAllWell();
  await sees(page.locator("#events tr"), "store 0 of the archive cannot be used");
  await sees(page.locator("#events tr"), "store 0 of the archive can be used again");
  assert.ok(!(await page.locator("#events").textContent()).includes(archive));
});

test("it is not healthy when a disk is about to fill, or has filled", async () => {
  const cases = [
    [{ disk_seconds_left: 84 }, "A disk is nearly full"],
    [{ disk_seconds_left: 2 * 86400 }, "A disk is filling"],
    [{ disk_seconds_left: null, free_bytes: 1 }, "A disk is nearly full"],
    [{}, "Healthy"],
  ];
  // A test cannot fill the machine's disk, so it changes those figures on their way to the page.
  const state = await (await fetch(`${address}console.json`)).json();
  const roomy = { disk_seconds_left: 1e7, free_bytes: 1e12 };
  const well = { role: "primary", ready: true, trouble: "", archive_trouble: null, archive_lag_seconds: 0, catch_up_progress: null };
  state.replicas.forEach((it) => Object.assign(it, { silent_seconds: 0 }, { sample: { ...it.sample, ...well } }));
  for (const [disk, verdict] of cases) {
    state.replicas.forEach((it, number) => Object.assign(it.sample, roomy, number === 2 ? disk : {}));
    await page.route("**/console.json", (route) => route.fulfill({ json: state }));
    await sees(page.locator("#verdict"), verdict);
  }
  await page.unrouteAll({ behavior: "wait" });
});

test("it says when a replica falls silent, when writes stop, and when all is well again", async () => {
  process.kill(replicas[5], "SIGSTOP");
  await sees(card(5), "Silent");
  await sees(page.locator("#verdict"), "Serving, with 1 replica to spare · 5 of 6 replicas in touch");
  await sees(page.locator("#restore"), "A restore from the archive would lose");

  [1, 2].forEach((at) => process.kill(replicas[at], "SIGSTOP"));
  await sees(page.locator("#verdict"), "Not serving: ");
  await sees(page.locator("#troubles li"), "start or reconnect the others");
  await page.screenshot({ path: path.join(OUT, "trouble.png") });

  [1, 2, 5].forEach((at) => process.kill(replicas[at], "SIGCONT"));
  await seesAllWell();
  await page.locator("#troubles li").first().waitFor({ state: "detached" });
});

test("it lists a view change, and says why it happened", async () => {
  // A busy machine can cause a view change at any time, so wait until there is a primary.
  let reports = [];
  for (const end = Date.now() + 60_000; reports.filter((it) => it.status?.role === "ROLE_PRIMARY").length !== 1; ) {
    assert.ok(Date.now() < end, JSON.stringify(reports));
    const { stdout } = spawnSync(MENDLOG, ["status", "--json"], { env, encoding: "utf8" });
    reports = stdout.split("\n").filter(Boolean).map((line) => JSON.parse(line));
  }
  const primary = reports.findIndex((it) => it.status?.role === "ROLE_PRIMARY");
  process.kill(replicas[primary], "SIGSTOP");
  // This is answered only once another replica leads.
  mendlog("pay", "--from", ACCOUNT, "--to", "2", "--amount", "1");
  process.kill(replicas[primary], "SIGCONT");
  await sees(page.locator("#events tr"), new RegExp(`became the primary .*: .*replica ${primary}`));
});

test("it fits a phone", async () => {
  await page.setViewportSize({ width: 375, height: 800 });
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 375);
  await operator.setViewportSize({ width: 375, height: 800 });
  assert.equal(await operator.evaluate(() => document.documentElement.scrollWidth), 375);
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
