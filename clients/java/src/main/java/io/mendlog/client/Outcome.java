package io.mendlog.client;

/**
 * The ledger's final decision on one account, transfer or control. The proto's comments give the
 * exact rules.
 */
public enum Outcome {
  /** It took effect. */
  ACCEPTED,
  /**
   * In a transfer's {@link Receipt}: you have sent a <em>different</em> transfer with this ID,
   * which may have moved money. In an {@link Entry} it may also mean that the same transfer was
   * sent again.
   */
  DUPLICATE_ID,
  /** There is no such account. */
  ACCOUNT_NOT_FOUND,
  /** The account is another bank's, or the caller may not do this. */
  NOT_PERMITTED,
  /** The accounts' currencies differ. */
  CURRENCY_MISMATCH,
  /** No open hold has this ID and these accounts. */
  HOLD_NOT_OPEN,
  /** The accounts or the amount do not fit the hold. */
  HOLD_MISMATCH,
  /** The debit account would pass its overdraft limit. */
  INSUFFICIENT_FUNDS,
  /** The amount or a balance would be too large. */
  OVERFLOW,
  /** Another transfer of its chain was refused. */
  CHAIN_FAILED,
  /** A limit on open holds has been reached. */
  TOO_MANY_HOLDS,
  /**
   * Its date is outside the ID window. In a receipt, it has never run. An entry with this outcome may
   * be the late repeat of a payment.
   */
  TOO_OLD,
  /** Another sender has an open hold with this ID between these accounts. */
  HOLD_ID_IN_USE,
  /** An account of the caller's is closed. */
  ACCOUNT_CLOSED,
  /** An account of the caller's is frozen on this side. */
  ACCOUNT_FROZEN,
  /** The caller's bank is suspended. */
  BANK_SUSPENDED,
  /**
   * Another bank's account is closed or frozen, or that bank is suspended. In another sender's
   * entry, it may also mean that the sender had reached its cap or its limit of returns.
   */
  COUNTERPARTY_UNAVAILABLE,
  /** The payment is too old to return. */
  RETURN_TOO_LATE,
  /** The return does not name a real payment between these accounts. */
  ORIGINAL_NOT_FOUND,
  /** With the earlier returns of the same payment, this would come to more than its amount. */
  RETURN_EXCEEDS_ORIGINAL,
  /** The paying bank would pass its net debit cap. */
  NET_DEBIT_CAP_EXCEEDED,
  /** The bank has reached {@link Limit#RETURNED_PAYMENTS}. */
  TOO_MANY_RETURNS,
  /** The bank has reached {@link Limit#OWN_ACCOUNTS}. */
  TOO_MANY_ACCOUNTS,
  /** The account to close has a balance or an open hold. */
  ACCOUNT_NOT_EMPTY,
  /** The bank's holds are still being released. */
  RELEASE_IN_PROGRESS,
  /**
   * The sender has reached {@link Limit#UNDATED_IDS}. This is not final: send the transfer again
   * with the same ID once there is room.
   */
  TOO_MANY_UNDATED_IDS,
  /**
   * The ID may have been paid under older rules, and the ledger cannot tell. This is not final:
   * send a random ID again with its original date, or look it up.
   */
  ID_UNVERIFIABLE,
  /** A firm hold was logged at or after its deadline. */
  DEADLINE_PASSED,
  /** A firm hold is for a bank that has signed off. */
  PAYEE_SIGNED_OFF,
  /** The item is part of a proposal. It has not run, and has not used its transfer ID. */
  PROPOSED,
  /** The two-person rule is in force, and the operator acted alone. */
  NEEDS_APPROVAL,
  /** The proposal has been approved or withdrawn, or has lapsed. */
  PROPOSAL_NOT_OPEN,
  /** The cycle stays open, because {@link Limit#UNSETTLED_CYCLES} earlier ones are unsettled. */
  TOO_MANY_UNSETTLED_CYCLES,
  /** An outcome that is newer than this client. */
  UNRECOGNIZED
}
