"""Verifies signed receipts and consistency proofs, without a cluster. docs/receipts.md says what they prove.

Each value in the text formats has one accepted spelling, so a changed byte never parses to the same value.
"""

import re
from base64 import b64decode, b64encode
from collections.abc import Iterator
from hashlib import sha256
from itertools import combinations
from typing import NamedTuple
from uuid import UUID

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey
from google.protobuf.message import DecodeError

from mendlog._errors import NotVerified
from mendlog._transfers import payment_in
from mendlog.v1 import ledger_pb2 as api

MAX_TEXT_SIZE = 1 << 16
MAX_SIGNATURES = 100
ED25519 = b"\x01"
LEAF_VERSION = b"\x01"
OPENING_SIZE = 41
LEAF_PREFIX, NODE_PREFIX, COMMITMENT_PREFIX = b"\x00", b"\x01", b"\x02"

NUMBER = "0|[1-9][0-9]{0,18}"
BASE64 = "[A-Za-z0-9+/=]+"
HASH = "[A-Za-z0-9+/]{43}="
ORIGIN = "(?P<origin>mendlog/(?P<ledger>[0-9a-f]{16})(?:-[1-9a-f][0-9a-f]{0,15})?)"
SIGNATURE = f"\N{EM DASH} ([^\\x00-\\x20+]+) ({BASE64})\n"
PROOF_AND_NOTE = f"(?P<proof>(?:{HASH}\n)*)\n(?P<note>(?s:.*))"
KEY = (
    f"(?P<name>{ORIGIN}/replica-(?P<replica>{NUMBER})-of-(?P<replicas>{NUMBER}))"
    f"[+](?P<id>[0-9a-f]{{8}})[+](?P<key>{BASE64})"
)
POSITION_COMMENT = f"# key ([0-9a-f]{{8}}) was current at position ({NUMBER})"
NOTE = f"(?P<body>{ORIGIN}\n(?P<size>{NUMBER})\n(?P<root>{HASH})\n)\n(?P<signatures>(?:{SIGNATURE})+)"
RECEIPT = f"c2sp[.]org/tlog-proof@v1\nextra (?P<extra>{BASE64})\nindex (?P<index>{NUMBER})\n{PROOF_AND_NOTE}"
CONSISTENCY = f"old (?P<old>{NUMBER})\n{PROOF_AND_NOTE}"


class Checkpoint(NamedTuple):
    """A size and root hash of the log's Merkle tree, which a majority of the replicas have signed.

    `origin` is the log's name, which changes when the ledger is restored. `signers` are the replicas whose
    signatures were verified. Store `text`, and pass it as `trusted` the next time.
    """

    origin: str
    size: int
    signers: list[int]
    text: str


class VerifiedReceipt(NamedTuple):
    """What a receipt proves. Check that the entry is the one that you expect."""

    entry: api.Entry
    checkpoint: Checkpoint


def _match(pattern: str, text: str, what: str) -> re.Match[str]:
    found = len(text.encode(errors="replace")) <= MAX_TEXT_SIZE and re.fullmatch(pattern, text)
    if not found:
        raise NotVerified(f"{what} is malformed")
    return found


def _decode(text: str) -> bytes:
    try:
        if b64encode(decoded := b64decode(text)).decode() == text:
            return decoded
    except ValueError:
        pass
    raise NotVerified("a base64 value is malformed")


def _hash(*parts: bytes) -> bytes:
    return sha256(b"".join(parts)).digest()


def _siblings(index: int, size: int) -> list[bool]:
    """For each node on the path from a leaf up to the root of an RFC 6962 tree, whether its sibling is on the left."""
    last = size - 1
    levels = range(last.bit_length())
    # A node on the tree's right edge has no sibling if it is a left child.
    return [bool(index >> level & 1) for level in levels if index >> level & 1 or index >> level < last >> level]


def _climb(node: bytes, sides: list[bool], proof: list[bytes]) -> bytes | None:
    """Hashes a node with each of its siblings in turn. Returns `None` if the proof has the wrong length."""
    for is_left, sibling in zip(sides, proof):
        node = _hash(NODE_PREFIX, sibling, node) if is_left else _hash(NODE_PREFIX, node, sibling)
    return node if len(sides) == len(proof) else None


class Note:
    """A checkpoint with its signatures, which have been parsed but not verified."""

    def __init__(self, text: str) -> None:
        found = _match(NOTE, text, "the checkpoint")
        self.text = text
        self.body = found["body"].encode()
        self.origin, self.ledger = found["origin"], found["ledger"]
        self.size, self.root = int(found["size"]), _decode(found["root"])
        self.signatures = [(name, _decode(encoded)) for name, encoded in re.findall(SIGNATURE, found["signatures"])]
        has_empty_signature = any(len(signature) <= 4 for _, signature in self.signatures)
        if not 0 < self.size < 2**63 or len(self.signatures) > MAX_SIGNATURES or has_empty_signature:
            raise NotVerified("the checkpoint is malformed")

    def includes(self, leaf: bytes, index: int, proof: list[bytes]) -> bool:
        return index < self.size and _climb(_hash(LEAF_PREFIX, leaf), _siblings(index, self.size), proof) == self.root

    def extends(self, old: "Note", proof: list[bytes]) -> bool:
        if old.ledger != self.ledger or old.size > self.size:
            return False
        if old.size == self.size:
            return not proof and old.root == self.root
        # Both roots are computed from the last of the old tree's largest complete subtrees. The proof leaves out
        # that subtree's hash if the subtree is the whole old tree.
        level = (old.size & -old.size).bit_length() - 1
        hashes = [old.root, *proof] if old.size == 1 << level else proof
        sides = _siblings(old.size - 1, self.size)[level:]
        if not hashes or _climb(hashes[0], sides, hashes[1:]) != self.root:
            return False
        left = [sibling for is_left, sibling in zip(sides, hashes[1:]) if is_left]
        return _climb(hashes[0], [True] * len(left), left) == old.root


class _Key:
    """One replica's public key."""

    def __init__(self, line: str) -> None:
        found = _match(KEY, line, "a public key")
        self.line = line
        self.name, self.origin, self.ledger = found["name"], found["origin"], found["ledger"]
        self.replica, self.replicas = int(found["replica"]), int(found["replicas"])
        self.encoded = _decode(found["key"])
        self.id = _hash(self.name.encode(), b"\n", self.encoded)[:4]
        is_ed25519 = len(self.encoded) == 33 and self.encoded.startswith(ED25519)
        if not (is_ed25519 and self.id.hex() == found["id"] and self.replica < self.replicas < 256):
            raise NotVerified("a public key is malformed")
        self._public = Ed25519PublicKey.from_public_bytes(self.encoded[1:])

    def conflicts(self, other: "_Key") -> Iterator[str]:
        """The reasons why two keys must not be in one list. Each would let a minority of the replicas sign."""
        if self.ledger != other.ledger:
            yield "has keys of more than one ledger"
        if self.origin == other.origin and self.replicas != other.replicas:
            yield "has keys that disagree about the number of replicas"
        if self.origin == other.origin and self.replica != other.replica and self.encoded == other.encoded:
            yield "has the same key for two replicas"

    def has_signed(self, note: Note) -> bool:
        """Whether the note has a signature by this key. Raises `NotVerified` if such a signature is wrong."""
        own = [data[4:] for name, data in note.signatures if name == self.name and data[:4] == self.id]
        try:
            for signature in own:
                self._public.verify(signature, note.body)
        except InvalidSignature:
            raise NotVerified(f"the signature of {self.name} is wrong") from None
        return bool(own)


def _format_list(keys: list[_Key], positions: dict[bytes, int]) -> str:
    comments = [f"# key {key_id.hex()} was current at position {at}" for key_id, at in sorted(positions.items())]
    return "".join(f"{line}\n" for line in [key.line for key in keys] + comments)


class ReceiptKeys:
    """The replicas' public keys, from the text that `mendlog receipt keys` prints.

    The list may also have the keys of replaced replicas, for old receipts, but must be replaced after a restore. Each
    replica counts once. Its last key in the list is current, and one signer's key must be current.
    The constructor and the methods raise `NotVerified` for anything that they refuse.
    """

    def __init__(self, text: str) -> None:
        lines = [line.strip(" \t\r\f") for line in text.split("\n")]
        self._keys = [_Key(line) for line in lines if line and not line.startswith("#")]
        if not self._keys:
            raise NotVerified("the list of keys is empty")
        for key, other in combinations(self._keys, 2):
            for conflict in key.conflicts(other):
                raise NotVerified(f"the list of keys {conflict}")
        # The latest position at which each key is known to have been current, by its ID.
        self._positions: dict[bytes, int] = {}
        for found in filter(None, (re.fullmatch(POSITION_COMMENT, line) for line in lines)):
            key_id, position = bytes.fromhex(found[1]), int(found[2])
            if position < 2**63 and any(key.id == key_id for key in self._keys):
                self._positions[key_id] = max(position, self._positions.get(key_id, 0))

    def __str__(self) -> str:
        return _format_list(self._keys, self._positions)

    def with_member_key(self, proof: str) -> "ReceiptKeys":
        """Verifies the proof that `mendlog member replace` saved, and returns this list with the successor's key.

        An earlier member's key does not displace a later one's.
        """
        entry, checkpoint = self._verify_leaf(proof)
        new = entry.control.member_key
        incarnation = int(checkpoint.origin.partition("-")[2] or "0", 16)
        if not new.key or entry.outcome != api.OUTCOME_ACCEPTED or new.incarnation != incarnation:
            raise NotVerified("the receipt is authentic, but its entry gives no member a key")
        replicas = next(key.replicas for key in self._keys if key.origin == checkpoint.origin)
        name, encoded = f"{checkpoint.origin}/replica-{new.replica}-of-{replicas}", ED25519 + new.key
        key_id = _hash(name.encode(), b"\n", encoded)[:4]
        key = _Key(f"{name}+{key_id.hex()}+{b64encode(encoded).decode()}")
        try:
            self._require_current_signer(checkpoint)
        except NotVerified:
            # A proof that was added long ago may be given again, when all its signers have retired.
            # They may also have forged it, so it must move no key.
            if any(listed.line == key.line for listed in self._keys):
                return self
            raise
        return self._with_key(key, max(entry.position, self._positions.get(key.id, 0)))

    def _with_key(self, key: _Key, position: int) -> "ReceiptKeys":
        """A new key goes before its seat's later keys. A listed key moves only to pass those known to be earlier."""
        keys = list(self._keys)
        of_seat = [self._positions.get(other.id, 0) if other.name == key.name else 0 for other in keys]
        if places := [at for at, other in enumerate(keys) if other.line == key.line]:
            earlier = [at for at, known in enumerate(of_seat) if 0 < known < position and at not in places]
            keys.insert(max([*earlier, places[-1]]), keys.pop(places[-1]))
        else:
            keys.insert(next((at for at, known in enumerate(of_seat) if known > position), len(keys)), key)
        return ReceiptKeys(_format_list(keys, self._positions | {key.id: position}))

    def verify_receipt(self, receipt: str) -> VerifiedReceipt:
        """Verifies that a receipt proves that money moved, and returns its entry, decoded from the signed bytes.

        The receipt of a refusal, a hold or any other entry raises `NotVerified`.
        """
        verified = self.verify_entry(receipt)
        if payment_in(verified.entry) is None:
            raise NotVerified("the receipt is authentic, but its entry moved no money")
        return verified

    def verify_entry(self, receipt: str) -> VerifiedReceipt:
        """Verifies the receipt of any entry, such as a refusal or a hold. Success is not proof of payment."""
        verified = self._verify_leaf(receipt)
        self._require_current_signer(verified.checkpoint)
        return verified

    def _verify_leaf(self, receipt: str) -> VerifiedReceipt:
        found = _match(RECEIPT, receipt, "the receipt")
        extra = _decode(found["extra"])
        if extra[0] not in (0, OPENING_SIZE) or len(extra) <= extra[0]:
            raise NotVerified("the receipt's `extra` line is malformed")
        opening, leaf = extra[1 : 1 + extra[0]], extra[1 + extra[0] :]
        note = Note(found["note"])
        is_included = note.includes(leaf, int(found["index"]), list(map(_decode, found["proof"].split())))
        if is_included and (len(leaf) < 33 or not leaf.startswith(LEAF_VERSION)):
            raise NotVerified("the leaf is malformed")
        if not is_included or (opening and _hash(COMMITMENT_PREFIX, opening) != leaf[1:33]):
            raise NotVerified("the entry is not in the log that the replicas signed")
        checkpoint = self._verify_signatures(note)
        for key in self._keys:
            # Incarnations have no order, except that the first has no suffix.
            if key.origin != note.origin and "-" in key.origin:
                raise NotVerified(
                    f"the list also has keys of {key.origin}, a restored log that may have given this entry up; "
                    "keep only the current keys in the list"
                )
        return VerifiedReceipt(_decode_entry(leaf[33:], opening), checkpoint)

    def verify_consistency(self, trusted: str | None, proof: str) -> Checkpoint:
        """Verifies that the checkpoint in `proof` is signed and extends `trusted`, and returns that checkpoint.

        `trusted` is the text of a checkpoint that you verified earlier, or `None` for your first. Its own signatures
        are not checked again.
        """
        old = None if trusted is None else Note(trusted)
        found = _match(CONSISTENCY, proof, "the consistency proof")
        hashes = list(map(_decode, found["proof"].split()))
        note = Note(found["note"])
        checkpoint = self._verify_signatures(note)
        self._require_current_signer(checkpoint)
        extends = note.extends(old, hashes) if old else not hashes
        if not extends or int(found["old"]) != (old.size if old else 0):
            raise NotVerified("the signed log does not extend the trusted checkpoint")
        return checkpoint

    def _require_current_signer(self, checkpoint: Checkpoint) -> None:
        note = Note(checkpoint.text)
        current = {key.name: key for key in self._keys if key.origin == note.origin}
        if not any(key.has_signed(note) for key in current.values()):
            raise NotVerified("only retired keys have signed the checkpoint; ask for a new receipt of the same entry")

    def _verify_signatures(self, note: Note) -> Checkpoint:
        keys = [key for key in self._keys if key.origin == note.origin]
        if not keys:
            raise NotVerified(f"the checkpoint is from {note.origin}, and none of the keys is for that log")
        # One dishonest replica can call itself a restored cluster of one, and would sign alone.
        if keys[0].replicas == 1 and any(key.replicas > 1 for key in self._keys):
            raise NotVerified(
                f"the checkpoint is from {note.origin}, a cluster of one, but the list has a larger cluster's keys"
            )
        signers = sorted({key.replica for key in keys if key.has_signed(note)})
        needed = keys[0].replicas // 2 + 1
        if len(signers) < needed:
            raise NotVerified(f"the checkpoint needs the signatures of {needed} replicas, and has {len(signers)}")
        return Checkpoint(note.origin, note.size, signers, note.text)


def _decode_entry(encoded: bytes, opening: bytes) -> api.Entry:
    unknown = NotVerified("the entry is of a kind that this version does not know")
    try:
        entry = api.Entry.FromString(encoded)
    except DecodeError:
        raise unknown from None
    if opening:
        client_id = UUID(bytes=opening[16:32])
        entry.client_id = str(client_id) if client_id.int else ""
        entry.request_number = int.from_bytes(opening[32:40], "big")
        entry.outcome = opening[40]  # type: ignore[assignment]
    is_known = (
        entry.outcome in api.Outcome.values()
        and entry.transfer.kind in api.TransferKind.values()
        and bool(entry.outcome) == entry.HasField("operation")
        and entry.HasField("control") == entry.control.HasField("kind")
    )
    if not is_known:
        raise unknown
    return entry
