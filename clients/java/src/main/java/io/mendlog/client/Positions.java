package io.mendlog.client;

import java.math.BigInteger;
import java.util.List;
import java.util.OptionalLong;

/**
 * The banks' positions in the open settlement cycle.
 *
 * @param position the log position as of which they were read
 * @param cycle the open cycle's number
 * @param firstPosition the first log position in that cycle
 * @param banks the banks, in order of number
 */
public record Positions(long position, long cycle, long firstPosition, List<Bank> banks) {
  /** Copies the list. */
  public Positions {
    banks = List.copyOf(banks);
  }

  /**
   * One bank's status and positions.
   *
   * @param bank the bank's number
   * @param status whether it may pay and be paid
   * @param firmOnly whether it takes only firm holds and returns from other banks
   * @param signedOff whether it takes only returns from other banks
   * @param ownAccounts how many accounts it has opened for itself
   * @param firstAccount the lowest number with which it may open one, or 0 if it has no range
   * @param lastAccount the highest such number, or 0
   * @param positions one for each currency in which it has an account or a cap, in alphabetical
   *     order
   * @param debts what it owes from closed cycles, by cycle and then currency
   */
  public record Bank(
      int bank,
      BankStatus status,
      boolean firmOnly,
      boolean signedOff,
      long ownAccounts,
      long firstAccount,
      long lastAccount,
      List<Position> positions,
      List<Debt> debts) {
    /** Copies the lists. */
    public Bank {
      positions = List.copyOf(positions);
      debts = List.copyOf(debts);
    }
  }

  /**
   * One bank's position in one currency.
   *
   * @param totals its totals so far
   * @param held the open holds from its accounts to other banks'
   * @param unsettled the sum of its debts in this currency
   * @param netDebitCap the most that {@code sent - received + held + unsettled} may reach, if it
   *     has a cap
   */
  public record Position(
      Totals totals, BigInteger held, BigInteger unsettled, OptionalLong netDebitCap) {}

  /**
   * A bank's net debit in a cycle that is closed, and whose settlement has not been recorded.
   *
   * @param cycle the cycle's number
   * @param currency the currency code
   * @param amount what the bank sent in that cycle, less what it received
   */
  public record Debt(long cycle, String currency, BigInteger amount) {}
}
