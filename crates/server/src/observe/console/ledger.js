// The console's view of the ledger: payments, banks' positions and caps, and proposals.
// It calls the API with the browser's certificate, so it shows only what that holder may read.

import { $, drawRows, put } from "./draw.js";

const REFRESH_MILLISECONDS = 5000;
const POSITION_ROWS = 50;
const CAP_NEARLY_USED_PERCENT = 80;

// The API gives 64-bit numbers as strings, and leaves out zeros.
const exact = (number = 0) => BigInt(number).toLocaleString("en");
const time = (nanoseconds) => new Date(Number(BigInt(nanoseconds) / 1_000_000n)).toISOString().slice(0, -1).replace("T", " ");
const words = (constant, prefix) => constant.slice(prefix.length).toLowerCase().replaceAll("_", " ");

// Makes a call. An error has a `code` and a `message`.
async function call(method, request = {}) {
  const headers = { "content-type": "application/json" };
  const options = { method: "POST", headers, body: JSON.stringify(request), signal: AbortSignal.timeout(10_000) };
  const answer = fetch(`mendlog.v1.LedgerService/${method}`, options).then((response) => response.json());
  return answer.catch(() => ({ code: "unavailable", message: "this replica does not answer" }));
}

function sender(entry) {
  if (entry.senderBank) return `bank ${entry.senderBank}`;
  if (entry.proposedBy) return `${entry.proposedBy}, approved by ${entry.operatorName}`;
  return entry.operatorName ? `operator ${entry.operatorName}` : "operator";
}

async function findPayment(id) {
  const found = await call("GetTransfers", { ids: [id], includeKept: true });
  if (found.code) return { note: found.message };
  if (found.notInWindow) return { note: "not in the ID window; for older payments, use mendlog lookup" };
  if (!found.entries) return { note: "no transfer has this ID" };
  const states = await call("GetHolds", { positions: found.entries.map((entry) => entry.position) });
  const row = (entry) => {
    const transfer = entry.transfer ?? entry.note;
    const { kind = "TRANSFER_KIND_IMMEDIATE", debitAccount, creditAccount, amount = "0", reference = "" } = transfer;
    const hold = states.holds?.find((it) => it.position === entry.position);
    const fate = hold ? `, ${words(hold.state, "HOLD_STATE_")}` : "";
    const posted = hold?.state === "HOLD_STATE_POSTED" ? ` ${exact(hold.closedBy.transfer.amount)}` : "";
    return [
      [time(entry.time)],
      [exact(entry.position)],
      [sender(entry)],
      [words(kind, "TRANSFER_KIND_")],
      [debitAccount],
      [creditAccount],
      [exact(amount)],
      [words(entry.outcome, "OUTCOME_") + fate + posted, entry.outcome === "OUTCOME_ACCEPTED" ? "" : "bad"],
      [reference],
    ];
  };
  // A refusal may be the late retry of a payment that the ledger has forgotten.
  const mayHideOlder = Number(found.windowStart) > 0 && found.entries.some((it) => it.outcome !== "OUTCOME_ACCEPTED");
  const isTooOld = found.entries.some((it) => it.outcome === "OUTCOME_TOO_OLD");
  const notes = [];
  if (mayHideOlder && (isTooOld || found.forgotten?.epochs)) {
    notes.push("this ID may have been paid before the ID window; use mendlog lookup");
  }
  if (states.code) notes.push(`the state of a hold is unknown: ${states.message}`);
  return { note: notes.join("; "), rows: found.entries.map(row) };
}

let lookUps = 0;

async function lookUp(event) {
  event.preventDefault();
  const show = ({ note, rows = [] }) => {
    put($("#payment header span"), note);
    $("#payment .scroll").hidden = !rows.length;
    drawRows($("#payment tbody"), rows);
  };
  const number = ++lookUps;
  const id = $("#payment input").value.trim();
  // The browser's own check would leave the previous payment in view beside the mistyped ID.
  if (!/^\w{8}(-\w{4}){3}-\w{12}$/.test(id)) return show({ note: "an ID is a UUID, with its hyphens" });
  show({ note: "looking" });
  const found = await findPayment(id);
  // An earlier look-up may be answered after a later one.
  if (number === lookUps) show(found);
}

function drawPositions({ code, message, cycle, banks = [] }) {
  const wanted = $("#positions input").value.trim();
  const all = banks.flatMap(({ bank, status, positions = [] }) =>
    positions.map(({ totals, held, unsettled = "0", netDebitCap }) => {
      const cap = netDebitCap === undefined ? null : BigInt(netDebitCap);
      const owed = BigInt(held) + BigInt(unsettled) - BigInt(totals.net);
      const usedPercent = cap === null ? -Infinity : cap ? Number((100n * owed) / cap) : owed < 0 ? 0 : 100;
      return { bank: String(bank), status, totals, held, unsettled, cap, owed, usedPercent };
    }),
  );
  const found = all.filter((it) => it.bank.startsWith(wanted));
  found.sort((a, b) => (b.bank === wanted) - (a.bank === wanted) || b.usedPercent - a.usedPercent);
  const row = (it) => [
    [it.bank],
    [it.totals.currency],
    [exact(it.totals.net)],
    [exact(it.held)],
    [exact(it.unsettled)],
    [it.cap === null ? "none" : exact(it.cap)],
    [it.cap === null ? "" : exact(it.cap - it.owed), it.usedPercent >= CAP_NEARLY_USED_PERCENT ? "bad" : ""],
    [words(it.status, "BANK_STATUS_"), it.status === "BANK_STATUS_ACTIVE" ? "" : "note"],
  ];
  const shown = found.slice(0, POSITION_ROWS);
  drawRows($("#positions tbody"), shown.map(row));
  put($("#positions header span"), code ? message : `cycle ${cycle}; ${shown.length} of ${all.length}, nearest their caps first`);
}

function drawProposals({ code, message, approvalRequired, proposals = [] }) {
  const row = (it) => [[it.position], [exact(it.count)], [time(it.lapsesAt).slice(0, 16)], [it.proposedBy]];
  drawRows($("#proposals tbody"), proposals.map(row));
  put($("#proposals header span"), code ? message : `the two-person rule is ${approvalRequired ? "in force" : "not in force"}`);
}

// Shows the ledger, and keeps it up to date.
export async function startLedger() {
  $("#ledger").hidden = false;
  $("#payment form").addEventListener("submit", lookUp);
  for (;;) {
    const [positions, proposals] = await Promise.all([call("GetPositions"), call("ListProposals")]);
    $("#positions input").oninput = () => drawPositions(positions);
    drawPositions(positions);
    drawProposals(proposals);
    await new Promise((resume) => setTimeout(resume, REFRESH_MILLISECONDS));
  }
}
