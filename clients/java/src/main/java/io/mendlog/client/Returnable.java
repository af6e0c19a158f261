package io.mendlog.client;

import java.time.Instant;
import java.util.UUID;

/**
 * A payment that can be paid back, as {@link Client#returnable} finds it.
 *
 * @param original the payment
 * @param debitAccount the account that a return debits, which is the one that was paid
 * @param creditAccount the account that a return credits
 * @param remaining the amount that has not been returned yet, or 0 once the payment is too old to
 *     return
 */
public record Returnable(Original original, long debitAccount, long creditAccount, long remaining) {
  /**
   * The payment that a return names. It never changes, so it may be stored.
   *
   * @param id the ID of the payment's transfer
   * @param position the position of its entry
   * @param time the time of its entry
   * @param amount its amount
   * @param seal the ledger's proof that the other fields are those of a real payment
   */
  public record Original(UUID id, long position, Instant time, long amount, long seal) {}

  /** The transfer that pays back {@code amount} of the payment. */
  public Transfer payBack(long amount) {
    return Transfer.create(
        Transfer.Kind.RETURN, debitAccount, creditAccount, amount, null, null, original);
  }
}
