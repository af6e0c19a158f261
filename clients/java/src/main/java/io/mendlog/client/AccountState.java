package io.mendlog.client;

import java.math.BigInteger;

/**
 * An account with its balance.
 *
 * @param account its attributes, with the overdraft limit that is now in force
 * @param balance total credits minus total debits
 * @param held the sum of the open holds that debit it, unsigned
 * @param debitsFrozen whether the operator has stopped it from paying
 * @param creditsFrozen whether the operator has stopped it from being paid
 * @param closed whether the operator has closed it
 */
public record AccountState(
    Account account,
    long balance,
    long held,
    boolean debitsFrozen,
    boolean creditsFrozen,
    boolean closed) {
  /**
   * What the balance and the overdraft leave to debit. It is negative if the limit was lowered
   * below what is in use.
   */
  public BigInteger available() {
    return BigInteger.valueOf(balance)
        .subtract(new BigInteger(Long.toUnsignedString(held)))
        .add(BigInteger.valueOf(account.overdraftLimit()));
  }
}
