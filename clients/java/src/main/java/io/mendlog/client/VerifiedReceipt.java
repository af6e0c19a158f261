package io.mendlog.client;

/**
 * What a signed receipt proves. Refusals, holds and voids have receipts too, so check that {@link
 * Entry#payment} is the payment that you expect.
 *
 * @param entry the entry, decoded from the signed bytes
 * @param checkpoint the checkpoint whose tree includes the entry
 */
public record VerifiedReceipt(Entry entry, Checkpoint checkpoint) {}
