package io.mendlog.client;

import static io.mendlog.client.ProofText.require;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.NoSuchAlgorithmException;
import java.security.Signature;
import java.security.spec.X509EncodedKeySpec;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One replica's public key for receipts.
 *
 * @param name the key's name, which is made of the next four components
 * @param origin the only log for which the key's signatures count
 * @param ledger the part of the origin that a restore does not change
 * @param replica the replica's number
 * @param replicas how many replicas the cluster has
 * @param id the bytes that tell this key from others with the same name
 * @param bytes the Ed25519 public key
 */
record ReplicaKey(
    String name, String origin, String ledger, int replica, int replicas, byte[] id, byte[] bytes) {
  private static final byte ED25519 = 1;
  private static final int KEY_SIZE = 32;
  private static final int SIGNATURE_SIZE = 64;
  private static final int MAX_REPLICAS = 255;

  /** The bytes that come before an Ed25519 key in X.509's encoding, as hex. */
  private static final String X509_PREFIX = "302a300506032b6570032100";

  private static final Pattern KEY =
      Pattern.compile(
          ("(?<name>%1$s/replica-(?<replica>%2$s)-of-(?<replicas>%2$s))"
                  + "[+](?<id>[0-9a-f]{8})[+](?<key>%3$s)")
              .formatted(ProofText.ORIGIN, ProofText.NUMBER, ProofText.BASE64));

  static ReplicaKey parse(String line) {
    Matcher found = ProofText.match(KEY, line, "a public key");
    String name = found.group("name");
    long replica = ProofText.number(found.group("replica"));
    long replicas = ProofText.number(found.group("replicas"));
    byte[] key = ProofText.base64(found.group("key"));
    byte[] hash = MerkleTree.sha256(ProofText.utf8(name + "\n"), key);
    byte[] id = Arrays.copyOf(hash, SignedNote.KEY_ID_SIZE);
    require(
        key.length == 1 + KEY_SIZE
            && key[0] == ED25519
            && HexFormat.of().formatHex(id).equals(found.group("id"))
            && replica < replicas
            && replicas <= MAX_REPLICAS,
        "a public key is malformed");
    return new ReplicaKey(
        name,
        found.group("origin"),
        found.group("ledger"),
        (int) replica,
        (int) replicas,
        id,
        Arrays.copyOfRange(key, 1, key.length));
  }

  /** Another replica's key for the same log. */
  ReplicaKey sibling(int seat, byte[] publicKey) {
    String seatName = origin + "/replica-" + seat + "-of-" + replicas;
    return parse(line(seatName, publicKey));
  }

  /** The key as a line of a list. */
  String line() {
    return line(name, bytes);
  }

  private static String line(String name, byte[] publicKey) {
    byte[] key = ByteBuffer.allocate(1 + publicKey.length).put(ED25519).put(publicKey).array();
    byte[] hash = MerkleTree.sha256(ProofText.utf8(name + "\n"), key);
    String id = HexFormat.of().formatHex(hash, 0, SignedNote.KEY_ID_SIZE);
    return name + "+" + id + "+" + Base64.getEncoder().encodeToString(key);
  }

  /**
   * Throws unless both keys may be in one list. Each of these mistakes would let fewer than a
   * majority of the ledger's replicas make a receipt that verifies.
   */
  void checkAgreesWith(ReplicaKey other) {
    require(ledger.equals(other.ledger), "the list of keys has keys of more than one ledger");
    if (origin.equals(other.origin)) {
      require(
          replicas == other.replicas,
          "the list of keys has keys that disagree about the number of replicas");
      require(
          replica == other.replica || !Arrays.equals(bytes, other.bytes),
          "the list of keys has the same key for two replicas");
    }
  }

  /** Whether the note has a signature by this key. Throws if such a signature is wrong. */
  boolean hasSigned(SignedNote note) {
    boolean found = false;
    for (SignedNote.Line line : note.signatures()) {
      if (line.name().equals(name) && Arrays.equals(line.keyId(), id)) {
        require(verifies(note.body(), line.signature()), "the signature of " + name + " is wrong");
        found = true;
      }
    }
    return found;
  }

  private boolean verifies(String message, byte[] signature) {
    byte[] encoded = HexFormat.of().parseHex(X509_PREFIX + HexFormat.of().formatHex(bytes));
    try {
      var verifier = Signature.getInstance("Ed25519");
      verifier.initVerify(
          KeyFactory.getInstance("Ed25519").generatePublic(new X509EncodedKeySpec(encoded)));
      verifier.update(ProofText.utf8(message));
      // Check the length here, because some versions of the JDK ignore a trailing zero byte.
      return signature.length == SIGNATURE_SIZE && verifier.verify(signature);
    } catch (NoSuchAlgorithmException error) {
      throw new IllegalStateException("this Java platform does not have Ed25519", error);
    } catch (GeneralSecurityException invalid) {
      return false;
    }
  }
}
