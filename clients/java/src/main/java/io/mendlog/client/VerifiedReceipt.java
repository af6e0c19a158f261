package io.mendlog.client;

/**
 * What a signed receipt proves. Refusals have receipts too, so check the entry's outcome, and check
 * that it is the payment that you expect.
 *
 * @param entry the entry, decoded from the signed bytes
 * @param checkpoint the checkpoint whose tree includes the entry
 */
public record VerifiedReceipt(Entry entry, Checkpoint checkpoint) {}
