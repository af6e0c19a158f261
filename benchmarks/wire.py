"""Raw HTTP calls to one replica, with none of a real client's retries or back-off."""

import http.client
import json
import random
import ssl
import uuid
from collections import defaultdict

# The debit and credit accounts of the holds that `holds` builds.
HOLDERS = [2 * 10**9, 2 * 10**9 + 1]
# For each host that needs TLS, the context to call it with.
CONTEXTS: dict[str, ssl.SSLContext] = {}


def varint(number):
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def message(*fields):
    """Encodes a protobuf message from (field number, value) pairs. A value is a number, text or bytes."""

    def encode(field, value):
        if isinstance(value, int):
            return varint(field << 3) + varint(value)
        value = value.encode() if isinstance(value, str) else value
        return varint(field << 3 | 2) + varint(len(value)) + value

    return b"".join(encode(field, value) for field, value in fields)


def new_ids(count):
    return [str(uuid.uuid4()) for _ in range(count)]


def account_ids(ids):
    return message(*((1, id) for id in ids))


transfer_ids = account_ids


def transfers(ids):
    """Builds a new client's first request. Its transfers alternate in direction, so an even count changes no balance."""
    items = (message((1, id), (3, 1 + nth % 2), (4, 2 - nth % 2), (5, 1)) for nth, id in enumerate(ids))
    return message((1, *new_ids(1)), (2, 1), *((3, item) for item in items))


def holds(count):
    """Builds a new client's first request, of holds between the HOLDERS that last for one to two days."""
    rest = message((2, 1), (3, HOLDERS[0]), (4, HOLDERS[1]), (5, 1))
    items = (message((1, id), (7, random.randrange(86_400, 172_800))) + rest for id in new_ids(count))
    return message((1, *new_ids(1)), (2, 1), *((3, item) for item in items))


def post(connection, path, body, encoding="proto"):
    connection.request("POST", f"/mendlog.v1.{path}", body, {"Content-Type": f"application/{encoding}"})
    response = connection.getresponse()
    return response.status, response.read()


def call(address, path, body, encoding="proto", timeout=10):
    if context := CONTEXTS.get(address.split(":")[0]):
        connection = http.client.HTTPSConnection(address, timeout=timeout, context=context)
    else:
        connection = http.client.HTTPConnection(address, timeout=timeout)
    try:
        return post(connection, path, body, encoding)
    finally:
        connection.close()


def verdict(status, body):
    return "ok" if status == 200 else json.loads(body)["code"]


def attempt(address, method, body, timeout=10):
    """Makes one call. Returns "ok", the error's code, or "silent" if there was no response."""
    try:
        return verdict(*call(address, f"LedgerService/{method}", body, timeout=timeout))
    except OSError:
        return "silent"


def ask(address, path, request):
    return json.loads(call(address, path, json.dumps(request), "json")[1])


def status(address):
    try:
        fields = json.loads(call(address, "ReplicaService/GetStatus", "{}", "json", timeout=1)[1])
    except OSError:
        fields = {}
    return defaultdict(int, {name: int(it) if str(it).isdigit() else it for name, it in fields.items()})
