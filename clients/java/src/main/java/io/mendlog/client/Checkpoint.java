package io.mendlog.client;

import java.util.List;

/**
 * A size and root hash of the log's Merkle tree, which a majority of the replicas have signed.
 *
 * @param origin the log's name, which changes when the ledger is restored
 * @param size how many entries the tree has
 * @param signers the numbers of the replicas whose signatures were verified, in order
 * @param text the checkpoint with its signatures; store it, and pass it as {@code trusted} the next
 *     time
 */
public record Checkpoint(String origin, long size, List<Integer> signers, String text) {
  /** Copies the list. */
  public Checkpoint {
    signers = List.copyOf(signers);
  }
}
