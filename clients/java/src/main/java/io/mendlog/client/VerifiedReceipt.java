package io.mendlog.client;

/**
 * What a signed receipt proves. Check that the entry is the one that you expect.
 *
 * @param entry the entry, decoded from the signed bytes
 * @param checkpoint the checkpoint whose tree includes the entry
 */
public record VerifiedReceipt(Entry entry, Checkpoint checkpoint) {}
