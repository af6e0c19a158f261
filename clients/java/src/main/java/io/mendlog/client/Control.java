package io.mendlog.client;

import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;

/**
 * An instruction from the operator, for {@link Client#applyControls}. It is an entry in the log.
 */
public sealed interface Control {
  /**
   * Freezes one or both sides of an account. With neither, it unfreezes the account.
   *
   * @param account the account's number
   * @param debits whether it is stopped from paying
   * @param credits whether it is stopped from being paid
   */
  record FreezeAccount(long account, boolean debits, boolean credits) implements Control {}

  /**
   * Freezes or unfreezes the sides of an account that it names. A side that is empty stays as it
   * is. It needs level 7.
   *
   * @param account the account's number
   * @param debits whether it is stopped from paying
   * @param credits whether it is stopped from being paid
   */
  record SetFrozen(long account, Optional<Boolean> debits, Optional<Boolean> credits)
      implements Control {}

  /**
   * Closes an empty account permanently.
   *
   * @param account the account's number
   */
  record CloseAccount(long account) implements Control {}

  /**
   * Changes an account's overdraft limit.
   *
   * @param account the account's number
   * @param overdraftLimit the new limit, which may be below what the account already uses
   */
  record SetOverdraftLimit(long account, long overdraftLimit) implements Control {}

  /**
   * Suspends a bank, releases its holds, or lets it resume.
   *
   * @param bank the bank's number
   * @param status its new status
   */
  record SetBankStatus(int bank, BankStatus status) implements Control {}

  /**
   * Sets what a bank takes from other banks. It is the one control that a bank may send, for
   * itself. A choice that is empty stays as it is.
   *
   * @param bank the bank's number, which a bank may leave out
   * @param firmOnly whether it takes only firm holds and returns
   * @param signedOff whether it takes only returns, so that payers are refused at once
   */
  record SetReceiving(OptionalInt bank, Optional<Boolean> firmOnly, Optional<Boolean> signedOff)
      implements Control {
    /** Has the calling bank take only firm holds and returns, or every kind of transfer. */
    public static SetReceiving ofFirmOnly(boolean firmOnly) {
      return new SetReceiving(OptionalInt.empty(), Optional.of(firmOnly), Optional.empty());
    }

    /** Signs the calling bank off, or on. */
    public static SetReceiving ofSignedOff(boolean signedOff) {
      return new SetReceiving(OptionalInt.empty(), Optional.empty(), Optional.of(signedOff));
    }
  }

  /**
   * Caps what a bank may owe the others in a settlement cycle, counting its open holds.
   *
   * @param bank the bank's number
   * @param currency the currency to which the cap applies
   * @param cap the cap, or empty to remove it
   */
  record SetNetDebitCap(int bank, String currency, OptionalLong cap) implements Control {}

  /**
   * Sets aside the numbers with which a bank may open accounts itself, in place of its earlier
   * range. They must not overlap another bank's.
   *
   * @param bank the bank's number
   * @param first the lowest account number; if this and {@code last} are 0, the bank has no range
   * @param last the highest account number
   */
  record SetAccountRange(int bank, long first, long last) implements Control {}

  /**
   * Ends the open settlement cycle, and begins the next.
   *
   * @param cycle the cycle to close, or 0 for whichever is open; name it, and sending this twice
   *     cannot close two
   */
  record CloseCycle(long cycle) implements Control {}

  /**
   * Records that banks have paid their net debits of a closed cycle, which frees that much of their
   * caps. It is refused if it covers no {@link Positions.Debt}.
   *
   * @param cycle the cycle's number
   * @param bank the bank that has paid, or empty for every bank
   * @param currency the currency, or empty for every currency
   */
  record SettleCycle(long cycle, OptionalInt bank, Optional<String> currency) implements Control {}

  /**
   * Changes a limit.
   *
   * @param bank the bank's number, or empty for the default of every bank that has no value of its
   *     own
   * @param limit which limit
   * @param value the new value, or empty to return to the default or the built-in value
   */
  record SetLimit(OptionalInt bank, Limit limit, OptionalLong value) implements Control {}

  /**
   * Opens a restored ledger to writes and expiries.
   *
   * @param incarnation the restored ledger's incarnation, which {@code mendlog status} prints
   */
  record Open(long incarnation) implements Control {}

  /**
   * Lets writes resume although some archived entries have no intact copy.
   *
   * @param epochs how many of the archive's first epochs this covers
   */
  record AcceptArchiveLoss(int epochs) implements Control {}

  /**
   * Denies a bank access to every replica, with any of its certificates, or allows it again.
   *
   * @param bank the bank's number
   * @param allowed whether it may make calls
   */
  record SetBankAccess(int bank, boolean allowed) implements Control {}

  /**
   * Denies one certificate access to every replica, or allows it again.
   *
   * @param serial the certificate's serial number, in hex
   * @param allowed whether calls may be made with it
   */
  record SetCertificateAccess(String serial, boolean allowed) implements Control {}

  /**
   * Denies any other holder access to every replica, or allows it again.
   *
   * @param holder the holder, such as {@code operator-alice} or {@code bank-7-readonly}
   * @param allowed whether it may make calls
   */
  record SetHolderAccess(String holder, boolean allowed) implements Control {}

  /**
   * Brings the two-person rule into force, or lifts it. Lifting it must be proposed.
   *
   * @param required whether the rule is in force from now on
   */
  record RequireApproval(boolean required) implements Control {}

  /**
   * Closes a proposal without running it.
   *
   * @param position the position of the proposal's first entry
   */
  record WithdrawProposal(long position) implements Control {}

  /**
   * A control that the cluster logged itself, such as a record of archiving, or one that is newer
   * than this client. It cannot be sent.
   *
   * @param message the control as the API gives it
   */
  record Other(io.mendlog.v1.Control message) implements Control {}
}
