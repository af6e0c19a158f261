// The web console: fetches console.json and banks.json once a second and draws them.

import { $, drawRows, put } from "./draw.js";
import { startLedger } from "./ledger.js";

const SILENT_SECONDS = 3;
const DAY = 86400;
// The archive is normally under a second behind.
const ARCHIVE_LATE_SECONDS = 10;
// The thresholds of the alerts MendlogDiskNearlyFull and MendlogDiskFilling.
const DISK_URGENT_SECONDS = DAY / 2;
const DISK_SOON_SECONDS = 3 * DAY;
// There may be thousands of banks. The table has the first of them, and a box to find any other.
const BANK_ROWS = 50;
const SAME_EVENT_MICROSECONDS = 10e6;
const CALLERS = { operator: "Operator", none: "No certificate", other: "Other banks" };
const ROLES = {
  primary: ["Primary", "lead"],
  backup: ["Backup", "good"],
  changing_view: ["Changing view", "note"],
  recovering: ["Recovering", "note"],
};

const sum = (items, of) => items.reduce((total, item) => total + of(item), 0);
const whole = (number) => Math.round(number).toLocaleString("en");
const counted = (number, one, many = one + "s") => `${whole(number)} ${Math.round(number) === 1 ? one : many}`;
const percent = (share) => `${Math.floor(share * 100)}%`;
const brief = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 }).format;
const wait = (micros) => (micros < 1e6 ? `${+(micros / 1e3).toPrecision(2)} ms` : `${+(micros / 1e6).toPrecision(2)} s`);

function size(bytes) {
  const power = Math.min(4, Math.floor(Math.log10(Math.max(bytes, 1)) / 3));
  return `${+(bytes / 1000 ** power).toPrecision(3)} ${["B", "kB", "MB", "GB", "TB"][power]}`;
}

function span(seconds) {
  if (seconds > 1000 * DAY) return "years";
  if (seconds > 10 * DAY) return counted(seconds / DAY, "day");
  if (seconds > 1.05 * DAY) return `${(seconds / DAY).toFixed(1)} days`;
  if (seconds > 5400) return counted(seconds / 3600, "hour");
  return seconds > 90 ? `${whole(seconds / 60)} min` : `${whole(seconds)} s`;
}

const portOf = (it) => it.address.split(":").at(-1);
const isBehind = (it) => it.catch_up_progress !== null || it.role === "recovering" || (!it.ready && it.lag > 0);
const isArchiveLate = (it) => Boolean(it.archive_trouble) || it.archive_lag_seconds > ARCHIVE_LATE_SECONDS;

function diskTone(it) {
  const seconds = it.disk_seconds_left ?? Infinity;
  // A disk that is full has stopped growing, so the forecast alone would miss it.
  if (seconds < DISK_URGENT_SECONDS || it.free_bytes < 2 * it.reserve_bytes) return "bad";
  return seconds < DISK_SOON_SECONDS ? "note" : "";
}

// The most serious problem that the reporting replicas have now, or null.
function worstProblem(live, seats, holders) {
  const voters = live.filter((it) => it.number < seats).length;
  if (voters < seats) return [`${voters} of ${seats} replicas in touch`, "note"];
  const isMissed = (holder, number) => holder && !holder.retired && !live.some((it) => it.number === number);
  if (holders.some(isMissed)) return ["A standby is silent", "note"];
  if (live.some((it) => it.trouble)) return ["Needs attention", "note"];
  if (live.some(isArchiveLate)) return ["The archive is behind", "note"];
  if (live.some((it) => it.damaged_blocks > 0)) return ["Mending", "note"];
  if (live.some(isBehind)) return ["Catching up", "note"];
  return null;
}

const capitalized = (text) => text[0].toUpperCase() + text.slice(1);

// The replica's verdict on the cluster, and what else needs attention. A disk that is filling neither hides a
// present problem nor is hidden by one.
function headline(verdict, live, seats, holders) {
  const disks = live.map(diskTone);
  const disk = disks.includes("bad") ? ["A disk is nearly full", "bad"] : disks.includes("note") ? ["A disk is filling", "note"] : null;
  const isServing = verdict.state === "serving";
  const problems = [isServing ? worstProblem(live, seats, holders) : null, disk].filter(Boolean);
  const isBad = !isServing || (!verdict.spare_replicas && seats > 2) || problems.some(([, tone]) => tone === "bad");
  const notes = problems.length || !isServing ? problems.map(([text]) => text) : ["Healthy"];
  return [[capitalized(verdict.summary), ...notes].join(" · "), isBad ? "bad" : problems.length ? "note" : "good"];
}

function drawTotals(live, last = { entries: 0 }) {
  const tile = (id, figure, caption, tone) => {
    put($(`#${id} strong`), figure, tone);
    put($(`#${id} p`), caption);
  };
  tile("rate", whole(last.entries), `committed to position ${whole(Math.max(0, ...live.map((it) => it.commit)))}`);
  tile("wait", last.entries ? wait(last.p99) : "–", last.entries ? `median ${wait(last.p50)}` : "no writes just now");

  const [found, repaired, left] = ["found", "repaired", "damaged"].map((what) => sum(live, (it) => it[`${what}_blocks`]));
  const caption = `${whole(found)} found, ${left ? whole(left) : "none"} waiting`;
  tile("damage", whole(repaired), caption, left ? "bad" : repaired ? "note" : "");

  const [first] = live.filter((it) => it.disk_seconds_left !== null).sort((a, b) => a.disk_seconds_left - b.disk_seconds_left);
  const short = live.find((it) => it.free_bytes < 2 * it.reserve_bytes);
  if (short) return tile("disk", size(short.free_bytes), `on replica ${short.number}; writes stop at ${size(short.reserve_bytes)}`, "bad");
  if (!first) return tile("disk", "–", "the log is not growing");
  const seconds = first.disk_seconds_left;
  tile("disk", seconds ? span(seconds) : "Full", `at the recent rate; replica ${first.number} fills first`, diskTone(first));
}

function drawReplica(card, replica, number, ownVersion, holder, isSeat) {
  const field = (name, text, tone) => put($(`[data-field=${name}]`, card), text, tone);
  const bar = (name, share, tone) => {
    const element = $(`[data-bar=${name}]`, card);
    element.style.setProperty("--filled", `${share * 100}%`);
    element.dataset.tone = tone;
  };
  field("name", `Replica ${number}${holder && holder.member !== number ? ` · member ${holder.member}` : ""}`);
  card.style.display = holder || isSeat ? "" : "none";
  if (!holder) {
    card.className = "silent";
    return field("role", "Vacant", "bad");
  }
  if (!replica || replica.silent_seconds > SILENT_SECONDS) {
    card.className = "silent";
    if (holder.retired) return field("role", "Retired");
    return field("role", replica ? `Silent ${span(replica.silent_seconds)}` : "Not heard", "bad");
  }
  const it = replica.sample;
  card.className = it.role;
  if (!isSeat && it.role === "backup") field("role", holder.retired ? "Retired" : "Standby");
  else field("role", ...(ROLES[it.role] ?? [it.role]));
  field("host", `${it.host}:${portOf(it)}`);
  field("version", it.version, it.version === ownVersion ? "" : "note");
  field("offers", `level ${it.offered_level} · wire ${[...new Set(it.wire_versions)].join("–")}`, it.offered_level > it.level ? "note" : "");
  field("site", it.neighbours.join(", ") || "no other");
  field("uptime", span(it.uptime_seconds));
  field("rate", `${whole(sum(it.latencies, ([, count]) => count))} /s`);
  field("lag", it.lag ? counted(it.lag, "entry", "entries") : "none");

  if (it.damaged_blocks) field("damage", `${whole(it.damaged_blocks)} to repair`, "bad");
  else if (it.found_blocks) field("damage", `${whole(it.found_blocks)} found, ${whole(it.repaired_blocks)} repaired`, "note");
  else field("damage", "none");

  const [progress, left] = [it.catch_up_progress, it.catch_up_seconds_left];
  const behind = isBehind(it);
  const going = progress === null ? "under way" : percent(progress) + (left === null ? "" : `, ${span(left)} left`);
  field("catchUp", behind ? going : "up to date", behind ? "note" : "");
  bar("catchUp", behind ? (progress ?? 0) : 1, behind ? "note" : "good");

  field("scrub", `${percent(it.scrub_progress)} of a round`);
  bar("scrub", it.scrub_progress, "lead");

  const archiveLag = it.archive_lag_seconds ?? null;
  const archived = archiveLag < 2 && !it.archive_trouble ? "up to date" : `${span(archiveLag)} behind`;
  field("archive", archiveLag === null ? "none" : archived, isArchiveLate(it) ? "bad" : "");

  const seconds = it.disk_seconds_left;
  field("disk", seconds === null ? "not growing" : seconds ? `${span(seconds)} left` : "full", diskTone(it));
  field("bytes", `${size(it.stored_bytes)} stored, ${size(it.free_bytes)} free`);
  bar("disk", it.stored_bytes / (it.stored_bytes + it.free_bytes || 1), diskTone(it));
}

// Rounds a number up to the next of 1, 2, 2.5, 5, 10, 20 and so on, for a chart axis.
function roundUp(number) {
  const power = 10 ** Math.floor(Math.log10(number));
  return [1, 2, 2.5, 5, 10].find((step) => step * power >= number) * power;
}

// Draws a chart. Each series is a name and a function from a point to its value, or null for a gap.
// `least` is the smallest step of the axis.
function drawChart(svg, history, series, label, least) {
  const [left, right, top, bottom] = [52, svg.clientWidth - 4, 10, svg.clientHeight - 22];
  const end = history.at(-1)?.time ?? 0;
  const seconds = [60, 120, 300].find((it) => it >= history.length) ?? 600;
  const points = history.filter((point) => point.time >= end - seconds && point.time <= end);
  const step = roundUp(Math.max(least, ...series.flatMap(([, value]) => points.map((point) => value(point) / 4))));
  const x = (time) => right - ((end - time) / seconds) * (right - left);
  const y = (value) => bottom - (value / step / 4) * (bottom - top);
  const add = (tag, attributes, text = "") => {
    const element = svg.appendChild(document.createElementNS(svg.namespaceURI, tag));
    Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, value));
    element.textContent = text;
  };

  svg.replaceChildren();
  for (const value of [0, 1, 2, 3, 4].map((line) => line * step)) {
    add("line", { x1: left, x2: right, y1: y(value), y2: y(value) });
    add("text", { x: left - 8, y: y(value) + 4, "text-anchor": "end" }, value ? label(value) : "0");
  }
  for (let ago = 0; ago <= seconds; ago += seconds > 120 ? seconds / 5 : seconds / 4) {
    const anchor = ago === 0 ? "end" : ago === seconds ? "start" : "middle";
    const text = ago === 0 ? "now" : seconds > 120 ? `−${ago / 60} min` : `−${ago} s`;
    add("text", { x: x(end - ago), y: bottom + 17, "text-anchor": anchor }, text);
  }
  for (const [name, value] of series) {
    const runs = [[]];
    points.forEach((point) => (value(point) === null ? runs.push([]) : runs.at(-1).push([x(point.time), y(value(point))])));
    for (const run of runs.filter((run) => run.length)) {
      const line = `M${run[0]}L${run.join("L")}`;
      add("path", { class: "area", "data-series": name, d: `${line}V${bottom}H${run[0][0]}Z` });
      add("path", { class: "line", "data-series": name, d: line });
    }
  }
}

function drawTroubles(live) {
  const troubleOf = (it) => it.trouble || it.archive_trouble;
  const troubles = Map.groupBy(live.filter(troubleOf), troubleOf);
  const lines = [...troubles].map(([text, by]) => `Replica${by[1] ? "s" : ""} ${by.map((it) => it.number).join(", ")}: ${text}`);
  if (lines.join("") === $("#troubles").textContent) return;
  $("#troubles").replaceChildren(...lines.map((textContent) => Object.assign(document.createElement("li"), { textContent })));
}

// Merges events that several replicas report in the same words at about the same time.
function merged(events) {
  const rows = [];
  for (const event of events) {
    const isSame = (row) => row.text === event.text && row.time - event.time < SAME_EVENT_MICROSECONDS && !row.replicas.includes(event.replica);
    const same = rows.findLast(isSame);
    if (same) same.replicas.push(event.replica);
    else rows.push({ ...event, replicas: [event.replica] });
  }
  return rows;
}

function drawEvents(events) {
  const row = (event) => [
    [new Date(event.time / 1000).toISOString().slice(5, 19).replace("T", " ")],
    [event.replicas.sort((a, b) => a - b).join(" ")],
    [event.cause ? `${event.text}: ${event.cause}` : event.text, event.is_warning ? "note" : event.name === "BecamePrimary" ? "lead" : ""],
  ];
  drawRows($("#events tbody"), merged(events).map(row));
}

// Draws the table of banks, or says how to see it if `banks` is null. `own` is this replica's sample.
function drawBanks(banks, own) {
  $("#banks > p").hidden = Boolean(banks);
  $("#banks .scroll").hidden = $("#banks input").hidden = !banks;
  if (!banks) {
    const url = `https://${location.hostname}:${portOf(own)}/`;
    $("#banks a").href = url;
    put($("#banks a"), url);
    return put($("#banks header span"), "");
  }
  const wanted = $("#banks input").value.trim();
  const all = Object.entries(banks);
  const found = all.filter(([bank]) => bank.startsWith(wanted));
  found.sort(([bank, a], [other, b]) => (other === wanted) - (bank === wanted) || b.refusal_rate - a.refusal_rate || b.entry_rate - a.entry_rate);
  const reasons = (it) => Object.entries(it.reasons).sort(([, a], [, b]) => b - a).map(([reason, count]) => `${whole(count)}\u00a0${reason}`);
  const row = ([bank, it]) => [
    [CALLERS[bank] ?? bank],
    [whole(it.connections)],
    [whole(it.entry_rate)],
    [whole(it.accepted)],
    [whole(it.refused_entries)],
    [reasons(it).join(", ") || "none", it.refusal_rate ? "bad" : ""],
  ];
  const shown = found.slice(0, BANK_ROWS);
  drawRows($("#banks tbody"), shown.map(row));
  put($("#banks header span"), `${shown.length} of ${counted(all.length, "caller")}; those being refused first, then the busiest`);
}

function draw({ cluster, replica, version, tls, replicas, seats, holders, verdict, history, events }, banks) {
  if (replica === null) return put($("#verdict"), "This member has not been added to the cluster, or has not heard from it", "note");
  // A replica has no sample of its own in its first second.
  if (!replicas[replica]) return;
  const own = replicas[replica].sample;
  const live = replicas.flatMap((it, number) => (it && it.silent_seconds <= SILENT_SECONDS ? [{ ...it.sample, number }] : []));
  const [health, tone] = headline(verdict, live, seats, holders);
  document.title = `${cluster}: ${health} · mendlog`;
  put($("#cluster"), cluster);
  put($("#verdict"), health, tone);
  put($("#restore"), `${capitalized(verdict.restore)}.`);
  put($("#where"), `view ${Math.max(0, ...live.map((it) => it.view))} · as replica ${replica} sees it`);
  put($("#version"), `mendlog ${version} · level ${own.level} · ${tls ? "mutual TLS" : "insecure: no TLS"} · damage and banks are counted since each replica started`);
  drawTroubles(live);
  drawTotals(live, history.at(-1));

  const waits = ["p99", "p50"].map((name) => [name, (point) => (point.entries ? point[name] : null)]);
  drawChart($("#rate-chart svg"), history, [["entries", (point) => point.entries]], brief, 5);
  drawChart($("#wait-chart svg"), history, waits, wait, 500);

  const cards = $("#replicas").children;
  while (cards.length < replicas.length) $("#replicas").append($("#replica").content.cloneNode(true));
  [...cards].forEach((card, number) => drawReplica(card, replicas[number], number, version, holders[number], number < seats));
  drawEvents(events);
  drawBanks(banks, own);
}

function get(path) {
  const asking = fetch(path, { signal: AbortSignal.timeout(3000) });
  return asking.then((response) => response.json()).catch(() => null);
}

let rights, ledger;
for (;;) {
  const state = await get("console.json");
  // Over plain HTTP, a cluster with TLS would refuse this.
  const mayAsk = state && (!state.tls || location.protocol === "https:");
  const banks = mayAsk ? await get("banks.json") : null;
  rights ??= await get("rights.json");
  if (rights?.may_audit) ledger ??= startLedger();
  document.body.classList.toggle("stale", !state);
  if (state) draw(state, banks);
  else {
    put($("#verdict"), "This replica does not answer; try another's console", "bad");
    put($("#restore"), "");
  }
  await new Promise((resume) => setTimeout(resume, 1000));
}
