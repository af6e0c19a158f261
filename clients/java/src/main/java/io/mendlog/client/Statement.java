package io.mendlog.client;

import io.mendlog.v1.GetStatementRequest;
import java.time.Instant;
import java.util.List;

/**
 * A page of an account's history.
 *
 * @param position the log position as of which it was read
 * @param account the account as of that position, whichever page this is
 * @param entries accepted transfers that name the account, newest first
 * @param balances the running balance: for each entry, the account's balance just after it
 */
public record Statement(
    long position, AccountState account, List<Entry> entries, List<Long> balances) {
  /** Copies the lists. */
  public Statement {
    entries = List.copyOf(entries);
    balances = List.copyOf(balances);
  }

  /** Which page to read, for {@link Client#statement}. */
  public static final class Query {
    private static final int DEFAULT_LIMIT = 100;

    final GetStatementRequest request;

    private Query(GetStatementRequest.Builder request) {
      this.request = request.build();
    }

    /** The newest 100 entries of an account. */
    public static Query of(long account) {
      return new Query(
          GetStatementRequest.newBuilder().setAccount(account).setLimit(DEFAULT_LIMIT));
    }

    /**
     * Only entries below this position. For the next page, give the position of this page's last
     * entry.
     */
    public Query before(long position) {
      // In the API, 0 means "from the newest". No entry is below 1 either.
      return new Query(request.toBuilder().setBeforePosition(Math.max(position, 1)));
    }

    /** Only entries that were logged at or after this time. */
    public Query since(Instant time) {
      return new Query(request.toBuilder().setSince(Wire.nanos(time)));
    }

    /** Only entries that were logged at or before this time. */
    public Query until(Instant time) {
      return new Query(request.toBuilder().setUntil(Wire.nanos(time)));
    }

    /** At most this many entries, up to 10,000. */
    public Query limit(int entries) {
      return new Query(request.toBuilder().setLimit(Validation.pageSize(entries)));
    }
  }
}
