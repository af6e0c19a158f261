package io.mendlog.client;

import io.mendlog.v1.ListAccountsRequest;

/**
 * An account's attributes.
 *
 * @param id the account's number, chosen by whoever opens it; never 0
 * @param bank the number of the bank that owns it; never 0
 * @param currency three capital letters, as in ISO 4217
 * @param overdraftLimit how far below zero {@code balance - held} may go
 */
public record Account(long id, int bank, String currency, long overdraftLimit) {
  /** An account that cannot be overdrawn. */
  public static Account of(long id, int bank, String currency) {
    return new Account(id, bank, currency, 0);
  }

  /** Allows the account to be overdrawn. Money enters a ledger through such accounts. */
  public Account withOverdraftLimit(long overdraftLimit) {
    return new Account(id, bank, currency, overdraftLimit);
  }

  /** Which page of accounts to read, for {@link Client#listAccounts}. */
  public static final class Query {
    final ListAccountsRequest request;

    private Query(ListAccountsRequest.Builder request) {
      this.request = request.build();
    }

    /**
     * The first {@code limit} accounts, up to 1,000, of the calling bank, or of all banks for the
     * operator.
     */
    public static Query first(int limit) {
      return new Query(ListAccountsRequest.newBuilder().setLimit(Validation.pageSize(limit)));
    }

    /** Those of one bank. Only the operator may name a bank other than itself. */
    public Query ofBank(int bank) {
      return new Query(request.toBuilder().setBank(bank));
    }

    /** The page after the one that ended with this account. */
    public Query after(long account) {
      return new Query(request.toBuilder().setAfterAccount(account));
    }
  }
}
