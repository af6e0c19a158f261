"""The Python client's runner for the shared list of cases. See clients/conformance/README.md."""

import base64
import itertools
import json
import re
import sys
from collections.abc import Generator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from google.protobuf.message import Message

import mendlog
from mendlog import Client
from mendlog.v1 import ledger_pb2 as api

Json = Any

# How the cases' fields differ from the API's.
RENAMED = {"note": "transfer", "debit_account": "debit", "credit_account": "credit"}
FLATTENED = {("AccountState", "account"), ("BankPosition", "totals")}
NULL_IF_ZERO = {"omitted_attachment", "sender_bank", "created_at"}
DECIMAL_STRINGS = {"sent", "received", "net", "held", "unsettled"}


def snake_case(name: str, capitals: bool = False) -> str:
    words = re.sub(r"(?<!^)(?=[A-Z])", "_", name)
    return words.upper() if capitals else words.lower()


def outcome_name(outcome: api.Outcome) -> str:
    return api.Outcome.Name(outcome).removeprefix("OUTCOME_").lower()


def to_json(value: Any) -> Json:
    if isinstance(value, mendlog.Receipt):
        return value._asdict() | {"outcome": outcome_name(value.outcome), "moved": value.moved}
    if isinstance(value, mendlog.VerifiedReceipt | mendlog.Checkpoint):
        return {name: to_json(field) for name, field in value._asdict().items()}
    if isinstance(value, api.Control):
        kind = str(value.WhichOneof("kind"))
        return {"kind": kind, **to_json(getattr(value, kind))}
    if isinstance(value, api.BankLimits):
        return fields(value) | {"limits": {one["limit"]: one for one in to_json(value.limits)}}
    if isinstance(value, bytes):
        return base64.b64encode(value).decode() or None
    if isinstance(value, Message):
        return fields(value)
    return value if isinstance(value, int | str | dict | None) else [to_json(item) for item in value]


def fields(message: Any) -> dict[str, Json]:
    found: dict[str, Json] = {}
    for field in message.DESCRIPTOR.fields:
        value = getattr(message, field.name)
        if (field.has_presence and not message.HasField(field.name)) or (field.name in NULL_IF_ZERO and not value):
            continue
        if field.enum_type:
            prefix = snake_case(field.enum_type.name, capitals=True) + "_"
            value = field.enum_type.values_by_number[value].name.removeprefix(prefix).lower()
        converted: Json = int(value or 0) if field.name in DECIMAL_STRINGS else to_json(value)
        is_flattened = (message.DESCRIPTOR.name, field.name) in FLATTENED
        found.update(converted if is_flattened else {RENAMED.get(field.name, field.name): converted})
    return found


def describe(error: mendlog.Error) -> Json:
    if isinstance(error, mendlog.Refused):
        refusal = {"outcome": outcome_name(error.outcome), "position": error.position}
        refusal["hold_may_be_open"] = error.hold_may_be_open
        return {"error": "refused", "why_not_open": error.why_not_open, **refusal}
    return {"error": snake_case(type(error).__name__).removeprefix("outcome_"), "message": str(error)}


def transfer(client: Client, given: Json) -> api.Transfer:
    options = dict(given)
    for term in ("up_to", "despite_freeze"):
        if options.pop(term, False):
            made: api.Transfer = getattr(mendlog, term)(transfer(client, options))
            return made
    if options.pop("named_by_date", False):
        name = options.pop("id"), options.pop("created_at")
        return mendlog.named_by_date(transfer(client, options), *name)
    if "attachment" in options:
        options["attachment"] = base64.b64decode(options["attachment"])
    if options.pop("note", False):
        return mendlog.note(**options)
    if "post" in options:
        return mendlog.post(transfer(client, options.pop("post")), **options)
    if "void" in options:
        return mendlog.void(transfer(client, options.pop("void")), **options)
    if "return" in options:
        returnable = client.returnable(options.pop("return"))
        returnable.original.seal = options.pop("seal", returnable.original.seal)
        returnable.original.amount = options.pop("original_amount", returnable.original.amount)
        return mendlog.pay_back(returnable, **options)
    if "hold_seconds" in options:
        make = mendlog.firm_hold if options.pop("firm", False) else mendlog.hold
        return make(timeout_seconds=options.pop("hold_seconds"), **options)
    if options.pop("funding", False):
        return mendlog.funding(**options)
    return mendlog.transfer(**options)


def control(given: Json) -> api.Control:
    options = dict(given)
    kind = options.pop("kind")
    if kind == "set_limit":
        limit = getattr(api, "LIMIT_" + options["limit"].upper())
        return mendlog.set_limit(limit, options.get("value"), bank=options.get("bank"))
    if kind == "set_net_debit_cap":
        options.setdefault("cap", None)
    if kind == "set_bank_status":
        options["status"] = getattr(api, "BANK_STATUS_" + options["status"].upper())
    made: api.Control = getattr(mendlog, "open_ledger" if kind == "open" else kind)(**options)
    return made


def pay(client: Client, given: Json) -> Json:
    return {"position": client.pay(transfer(client, given))}


def pay_concurrently(client: Client, transfers: Json) -> Json:
    def attempt(given: Json) -> Json:
        try:
            return pay(client, given)
        except mendlog.Error as error:
            return describe(error)

    with ThreadPoolExecutor(16) as pool:
        return list(pool.map(attempt, transfers))


def read_feed(client: Client, given: Json) -> Json:
    cursor = {"position": given.get("after", 0), "incarnation": given.get("incarnation", 0)}
    entries = client.read_log(
        **given,
        on_progress=lambda position: cursor.update(position=position),
        on_incarnation=lambda incarnation: cursor.update(incarnation=incarnation),
    )
    return {"entries": to_json(entries), **cursor}


class Runner:
    def __init__(self) -> None:
        self.clients: dict[str, Client] = {}
        self.followed: Generator[api.Entry, None, None] | None = None
        self.unresolved: mendlog.OutcomeUnknown | None = None
        self.proposals = api.ListProposalsResponse()

    def call(self, name: str, call: str, given: Json) -> Any:
        match call:
            case "connect":
                tls = mendlog.Tls(given["ca"], given["cert"], given["key"])
                self.clients[name] = Client(given["addresses"], tls=tls, deadline=given["deadline"], in_order=True)
            case "in_incarnation":
                self.clients[name] = self.clients[name].in_incarnation(given)
            case "close_all":
                if self.followed:
                    self.followed.close()
                while self.clients:
                    self.clients.popitem()[1].close()
            case "verify":
                keys = mendlog.ReceiptKeys(given["keys"])
                for proof in given.get("member_keys", []):
                    keys = keys.with_member_key(proof)
                if "payment" in given:
                    return keys.verify_receipt(given["receipt"])
                if "receipt" in given:
                    return keys.verify_entry(given["receipt"])
                return keys.verify_consistency(given.get("trusted"), given["proof"])
            case "follow":
                self.followed = self.clients[name].read_log(**given, follow=True)
            case "take":
                assert self.followed
                return itertools.islice(self.followed, given)
            case "proposals":
                self.proposals = self.clients[name].proposals()
                return self.proposals
            case "approve":
                return self.clients[name].approve(self.proposals.proposals[given])
            case "resolve":
                assert self.unresolved
                return self.clients[name].resolve(self.unresolved)
            case _:
                return call_ledger(self.clients[name], call, given)
        return {}


def call_ledger(client: Client, call: str, given: Json) -> Any:
    match call:
        case "pay":
            return pay(client, given)
        case "pay_concurrently":
            return pay_concurrently(client, given)
        case "submit":
            return client.submit([transfer(client, item) for item in given])
        case "create_accounts":
            return client.create_accounts(mendlog.Account(**item) for item in given)
        case "apply_controls":
            return client.apply_controls(map(control, given))
        case "propose":
            return client.propose(
                accounts=[mendlog.Account(**item) for item in given.get("accounts", [])],
                transfers=[transfer(client, item) for item in given.get("transfers", [])],
                controls=map(control, given.get("controls", [])),
            )
        case "transfers":
            return client.search_transfers(**given)
        case "open_holds" if "after" in given:
            return client.open_holds(**given | {"after": client.holds([given["after"]])[0]})
        case "post_listed":
            return {"position": client.pay(mendlog.post(client.open_holds(incoming=True)[0]))}
        case "why_not_open":
            return {"why": client.why_not_open(transfer(client, given["closing"]), given["position"]) or "none"}
        case "feed":
            return read_feed(client, given)
    # The other reads have the same names and arguments as in the cases.
    read = getattr(client, call)
    return read(**given) if isinstance(given, dict) else read(given)


def main() -> None:
    runner = Runner()
    for request in map(json.loads, sys.stdin):
        try:
            answer = to_json(runner.call(request["client"], request["call"], request["with"]))
        except mendlog.Error as error:
            if isinstance(error, mendlog.OutcomeUnknown):
                runner.unresolved = error
            answer = describe(error)
        print(json.dumps(answer), flush=True)


if __name__ == "__main__":
    main()
