package io.mendlog.client;

/** Whether a bank may pay and be paid. */
public enum BankStatus {
  /** It may. */
  ACTIVE,
  /** It may not. Its open holds stay open. */
  SUSPENDED,
  /** It may not, and the cluster expires every open hold that debits one of its accounts. */
  RELEASING,
  /** A status that is newer than this client. */
  UNRECOGNIZED
}
