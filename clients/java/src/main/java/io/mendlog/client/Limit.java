package io.mendlog.client;

/** A limit that the operator can set on banks. */
public enum Limit {
  /** The most holds that a bank may have open. */
  OPEN_HOLDS,
  /** How many holds a bank may have open even when {@link #TOTAL_OPEN_HOLDS} has been reached. */
  RESERVED_HOLDS,
  /** The most holds that all banks together may have open. It cannot be set for one bank. */
  TOTAL_OPEN_HOLDS,
  /** Transfers that a bank may send in a second. */
  TRANSFERS_PER_SECOND,
  /** Client IDs that a bank may use for the first time in an hour. Each {@link Client} has one. */
  NEW_CLIENTS_PER_HOUR,
  /** Accounts that a bank may open for itself. */
  OWN_ACCOUNTS,
  /** How many payments within {@link #RETURN_DAYS} a bank may have returned. */
  RETURNED_PAYMENTS,
  /** How many undated transfer IDs a bank may use. They are kept for good. */
  UNDATED_IDS,
  /** For how many days a payment can be returned. It cannot be set for one bank. */
  RETURN_DAYS,
  /** Bytes of attachments and notes that a bank may send in a second. */
  ATTACHMENT_BYTES_PER_SECOND,
  /** Only at level 5: 1 if all of a bank's dated transfers count as named by their dates. */
  ID_WITH_DATE,
  /** How many undated IDs all senders together may use. It cannot be set for one bank. */
  TOTAL_UNDATED_IDS,
  /** How many a sender may use even when {@link #TOTAL_UNDATED_IDS} has been reached. */
  RESERVED_UNDATED_IDS,
  /** 1 if undated IDs are taken as new although a level below 6 may have forgotten them. */
  UNVERIFIABLE_IDS,
  /** The incarnation with which a bank has reconciled its records after a restore. */
  RECONCILED,
  /**
   * How many closed cycles may be unsettled. Above 0, a closed cycle counts against the caps until
   * {@link Control.SettleCycle}. It cannot be set for one bank.
   */
  UNSETTLED_CYCLES,
  /** A limit that is newer than this client. */
  UNRECOGNIZED
}
