package io.mendlog.client;

import static io.mendlog.client.ProofText.require;

import com.google.protobuf.InvalidProtocolBufferException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The replicas' public keys, which verify signed receipts and consistency proofs without a cluster.
 * Every method throws {@link MendlogException.NotVerified} for anything that it refuses.
 *
 * <p>The list may also have the keys of replaced replicas, for old receipts, but must be replaced
 * after a restore. Each replica counts once. Its last key in the list is current, and one signer's
 * key must be current.
 */
public final class ReceiptKeys {
  private static final String PROOF_AND_NOTE =
      "(?<proof>(?:" + ProofText.HASH + "\n)*+)\n(?<note>(?s:.*))";
  private static final Pattern RECEIPT =
      Pattern.compile(
          "c2sp[.]org/tlog-proof@v1\nextra (?<extra>%s)\nindex (?<index>%s)\n%s"
              .formatted(ProofText.BASE64, ProofText.NUMBER, PROOF_AND_NOTE));
  private static final Pattern CONSISTENCY =
      Pattern.compile("old (?<old>%s)\n%s".formatted(ProofText.NUMBER, PROOF_AND_NOTE));
  private static final Pattern OUTER_SPACE = Pattern.compile("\\A[ \t\r\f]+|[ \t\r\f]+\\z");

  /** A leaf has a version byte, a commitment of 32 bytes, and then the entry. */
  private static final int ENTRY_OFFSET = 33;

  private static final byte LEAF_VERSION = 1;
  private static final byte[] COMMITMENT_PREFIX = {2};

  /** A commitment's opening has a salt, a client ID, a request number and an outcome. */
  private static final int OPENING_SIZE = 41;

  private static final int SALT_SIZE = 16;
  private static final String NOT_INCLUDED = "the entry is not in the log that the replicas signed";
  private static final String UNKNOWN = "the entry is of a kind that this version does not know";

  private final List<ReplicaKey> keys;
  private final KeyOrder order;

  private ReceiptKeys(KeyOrder order) {
    this.keys = order.keys();
    this.order = order;
  }

  /** Parses the text that {@code mendlog receipt keys} prints. */
  public static ReceiptKeys parse(String text) {
    List<String> lines =
        Arrays.stream(text.split("\n"))
            .map(line -> OUTER_SPACE.matcher(line).replaceAll(""))
            .toList();
    List<ReplicaKey> keys =
        lines.stream()
            .filter(line -> !line.isEmpty() && !line.startsWith("#"))
            .map(ReplicaKey::parse)
            .toList();
    require(!keys.isEmpty(), "the list of keys is empty");
    keys.forEach(key -> keys.forEach(key::checkAgreesWith));
    return new ReceiptKeys(KeyOrder.of(keys, lines));
  }

  /** The list as text, which {@link #parse} reads. */
  public String text() {
    return order.text();
  }

  /**
   * Verifies the proof that {@code mendlog member replace} saved for a successor, and returns this
   * list with that member's key added. An earlier member's key does not displace a later one's.
   */
  public ReceiptKeys withMemberKey(String proof) {
    VerifiedReceipt verified = verifyLeaf(proof);
    String origin = verified.checkpoint().origin();
    ReplicaKey known = keys.stream().filter(key -> key.origin().equals(origin)).findAny().orElseThrow();
    var added =
        verified.entry().control().orElse(null) instanceof Control.Other other
            ? other.message().getMemberKey()
            : io.mendlog.v1.MemberKey.getDefaultInstance();
    int dash = origin.indexOf('-');
    long incarnation = dash < 0 ? 0 : Long.parseUnsignedLong(origin.substring(dash + 1), 16);
    require(
        !added.getKey().isEmpty()
            && verified.entry().outcome().equals(Optional.of(Outcome.ACCEPTED))
            && added.getIncarnation() == incarnation,
        "the receipt is authentic, but its entry gives no member a key");
    ReplicaKey key = known.sibling(added.getReplica(), added.getKey().toByteArray());
    try {
      requireCurrentSigner(verified.checkpoint());
    } catch (MendlogException.NotVerified retired) {
      // A proof that was added long ago may be given again, when all its signers have retired.
      // They may also have forged it, so it must move no key.
      if (order.lastIndexOf(key) >= 0) {
        return this;
      }
      throw retired;
    }
    return parse(order.with(key, verified.entry().position()).text());
  }

  /**
   * Verifies that a receipt proves that money moved, and returns what it proves. The receipt of a
   * refusal, a hold or any other entry is refused.
   */
  public VerifiedReceipt verifyReceipt(String receipt) {
    VerifiedReceipt verified = verifyEntry(receipt);
    require(
        verified.entry().payment().isPresent(),
        "the receipt is authentic, but its entry moved no money");
    return verified;
  }

  /**
   * Verifies the receipt of any entry, such as a refusal, a hold or a new account. Success is not
   * proof of payment: for that, call {@link #verifyReceipt}.
   */
  public VerifiedReceipt verifyEntry(String receipt) {
    VerifiedReceipt verified = verifyLeaf(receipt);
    requireCurrentSigner(verified.checkpoint());
    return verified;
  }

  private VerifiedReceipt verifyLeaf(String receipt) {
    Matcher found = ProofText.match(RECEIPT, receipt, "the receipt");
    byte[] extra = ProofText.base64(found.group("extra"));
    int openingSize = extra[0];
    require(
        (openingSize == 0 || openingSize == OPENING_SIZE) && extra.length > openingSize,
        "the receipt's `extra` line is malformed");
    byte[] opening = Arrays.copyOfRange(extra, 1, 1 + openingSize);
    byte[] leaf = Arrays.copyOfRange(extra, 1 + openingSize, extra.length);
    long index = ProofText.number(found.group("index"));
    SignedNote note = SignedNote.parse(found.group("note"));

    require(note.tree().includes(leaf, index, ProofText.hashes(found.group("proof"))), NOT_INCLUDED);
    require(leaf.length >= ENTRY_OFFSET && leaf[0] == LEAF_VERSION, "the leaf is malformed");
    if (openingSize > 0) {
      byte[] commitment = Arrays.copyOfRange(leaf, 1, ENTRY_OFFSET);
      require(Arrays.equals(commitment, MerkleTree.sha256(COMMITMENT_PREFIX, opening)), NOT_INCLUDED);
    }
    Checkpoint checkpoint = verifySignatures(note);
    for (ReplicaKey key : keys) {
      // Incarnations have no order, except that the first has no suffix.
      require(
          key.origin().equals(note.origin()) || !key.origin().contains("-"),
          "the list also has keys of "
              + key.origin()
              + ", a restored log that may have given this entry up; keep only the current keys in"
              + " the list");
    }
    return new VerifiedReceipt(decodeEntry(leaf, opening), checkpoint);
  }

  /**
   * Verifies that the checkpoint in {@code proof} is signed and extends {@code trusted}, and returns
   * that checkpoint.
   *
   * @param trusted the {@link Checkpoint#text} of a checkpoint that you verified earlier, or empty
   *     for your first; its own signatures are not checked again
   */
  public Checkpoint verifyConsistency(Optional<String> trusted, String proof) {
    SignedNote old = trusted.map(SignedNote::parse).orElse(null);
    Matcher found = ProofText.match(CONSISTENCY, proof, "the consistency proof");
    long oldSize = ProofText.number(found.group("old"));
    List<byte[]> hashes = ProofText.hashes(found.group("proof"));
    SignedNote note = SignedNote.parse(found.group("note"));
    Checkpoint checkpoint = verifySignatures(note);
    requireCurrentSigner(checkpoint);
    require(
        old == null
            ? oldSize == 0 && hashes.isEmpty()
            : old.ledger().equals(note.ledger())
                && old.tree().size() == oldSize
                && note.tree().extendsTree(old.tree(), hashes),
        "the signed log does not extend the trusted checkpoint");
    return checkpoint;
  }

  private void requireCurrentSigner(Checkpoint checkpoint) {
    SignedNote note = SignedNote.parse(checkpoint.text());
    Map<Integer, ReplicaKey> current =
        keys.stream()
            .filter(key -> key.origin().equals(note.origin()))
            .collect(Collectors.toMap(ReplicaKey::replica, key -> key, (earlier, later) -> later));
    require(
        current.values().stream().anyMatch(key -> key.hasSigned(note)),
        "only retired keys have signed the checkpoint; ask for a new receipt of the same entry");
  }

  private Checkpoint verifySignatures(SignedNote note) {
    List<ReplicaKey> own = keys.stream().filter(key -> key.origin().equals(note.origin())).toList();
    require(
        !own.isEmpty(),
        "the checkpoint is from " + note.origin() + ", and none of the keys is for that log");
    // One dishonest replica can call itself a restored cluster of one, and would sign alone.
    require(
        own.get(0).replicas() > 1 || keys.stream().allMatch(key -> key.replicas() == 1),
        "the checkpoint is from "
            + note.origin()
            + ", a cluster of one, but the list has a larger cluster's keys");
    List<Integer> signers =
        own.stream()
            .filter(key -> key.hasSigned(note))
            .map(ReplicaKey::replica)
            .distinct()
            .sorted()
            .toList();
    int needed = own.get(0).replicas() / 2 + 1;
    require(
        signers.size() >= needed,
        "the checkpoint needs the signatures of " + needed + " replicas, and has " + signers.size());
    return new Checkpoint(note.origin(), note.tree().size(), signers, note.text());
  }

  private static Entry decodeEntry(byte[] leaf, byte[] opening) {
    var wire = io.mendlog.v1.Entry.newBuilder();
    try {
      wire.mergeFrom(leaf, ENTRY_OFFSET, leaf.length - ENTRY_OFFSET);
    } catch (InvalidProtocolBufferException error) {
      throw new MendlogException.NotVerified(UNKNOWN);
    }
    if (opening.length > 0) {
      var fields = ByteBuffer.wrap(opening).position(SALT_SIZE);
      var clientId = new UUID(fields.getLong(), fields.getLong());
      wire.setClientId(clientId.equals(Wire.NIL) ? "" : clientId.toString())
          .setRequestNumber(fields.getLong())
          .setOutcomeValue(Byte.toUnsignedInt(fields.get()));
    }
    boolean hasOperation = wire.getOperationCase().getNumber() != 0;
    require(
        wire.getOutcome() != io.mendlog.v1.Outcome.UNRECOGNIZED
            && wire.getTransfer().getKind() != io.mendlog.v1.TransferKind.UNRECOGNIZED
            && hasOperation == (wire.getOutcomeValue() != 0)
            && wire.hasControl() == (wire.getControl().getKindCase().getNumber() != 0),
        UNKNOWN);
    return Wire.decode(wire.build());
  }
}
