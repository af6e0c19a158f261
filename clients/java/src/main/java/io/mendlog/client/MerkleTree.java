package io.mendlog.client;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * An RFC 6962 Merkle tree of which only the size and the root hash are known. It checks inclusion
 * and consistency proofs.
 *
 * @param size how many leaves the tree has, at least 1
 * @param root the tree's root hash
 */
record MerkleTree(long size, byte[] root) {
  private static final byte[] LEAF_PREFIX = {0};
  private static final byte[] NODE_PREFIX = {1};

  /** The SHA-256 hash of the concatenation of {@code parts}. */
  static byte[] sha256(byte[]... parts) {
    try {
      var digest = MessageDigest.getInstance("SHA-256");
      Arrays.stream(parts).forEach(digest::update);
      return digest.digest();
    } catch (NoSuchAlgorithmException error) {
      throw new IllegalStateException("every Java platform has SHA-256", error);
    }
  }

  /** Whether {@code proof} shows that this tree has {@code leaf} at {@code index}. */
  boolean includes(byte[] leaf, long index, List<byte[]> proof) {
    return index < size && leadsToRoot(sha256(LEAF_PREFIX, leaf), siblingSides(index, 0), proof);
  }

  /** Whether {@code proof} shows that this tree starts with the leaves of {@code old}. */
  boolean extendsTree(MerkleTree old, List<byte[]> proof) {
    if (old.size >= size) {
      return old.size == size && proof.isEmpty() && Arrays.equals(old.root, root);
    }
    // Both roots are computed from the last of the old tree's largest complete subtrees. The proof
    // leaves out that subtree's hash if the subtree is the whole old tree.
    List<byte[]> siblings = new ArrayList<>(proof);
    boolean isComplete = Long.bitCount(old.size) == 1;
    if (!isComplete && siblings.isEmpty()) {
      return false;
    }
    byte[] shared = isComplete ? old.root : siblings.remove(0);
    List<Boolean> sides = siblingSides(old.size - 1, Long.numberOfTrailingZeros(old.size));
    if (!leadsToRoot(shared, sides, siblings)) {
      return false;
    }
    byte[] oldRoot = shared;
    for (int i = 0; i < sides.size(); i++) {
      if (sides.get(i)) {
        oldRoot = sha256(NODE_PREFIX, siblings.get(i), oldRoot);
      }
    }
    return Arrays.equals(oldRoot, old.root);
  }

  /**
   * For each ancestor of a leaf, from {@code lowestLevel} upward, whether its sibling is on the
   * left. A left child on the tree's right edge has no sibling, and is left out.
   */
  private List<Boolean> siblingSides(long index, int lowestLevel) {
    List<Boolean> sides = new ArrayList<>();
    long node = index >> lowestLevel;
    for (long last = (size - 1) >> lowestLevel; last > 0; last >>= 1, node >>= 1) {
      if (node % 2 == 1 || node < last) {
        sides.add(node % 2 == 1);
      }
    }
    return sides;
  }

  private boolean leadsToRoot(byte[] node, List<Boolean> sides, List<byte[]> siblings) {
    if (sides.size() != siblings.size()) {
      return false;
    }
    for (int i = 0; i < sides.size(); i++) {
      byte[] sibling = siblings.get(i);
      node = sides.get(i) ? sha256(NODE_PREFIX, sibling, node) : sha256(NODE_PREFIX, node, sibling);
    }
    return Arrays.equals(node, root);
  }
}
