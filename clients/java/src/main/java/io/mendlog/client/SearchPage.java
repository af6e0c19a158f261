package io.mendlog.client;

import io.mendlog.v1.SearchLogRequest;
import java.time.Instant;
import java.util.List;

/**
 * A page of a search of the log.
 *
 * @param entries the entries that were found, in the order of the log; there may be none, although
 *     the search is not over
 * @param throughPosition how far the log has been searched
 * @param lastPosition the end of the search's range, or of the log if that is earlier
 * @param incarnation the ledger's incarnation; if it changes between pages, begin the search again
 */
public record SearchPage(
    List<Entry> entries, long throughPosition, long lastPosition, long incarnation) {
  /** Copies the list. */
  public SearchPage {
    entries = List.copyOf(entries);
  }

  /** Whether the search is over. */
  public boolean isLast() {
    return throughPosition >= lastPosition;
  }

  /** What {@link Client#searchLog} looks for. A transfer must pass every test that is set. */
  public static final class Query {
    final SearchLogRequest request;

    private Query(SearchLogRequest.Builder request) {
      this.request = request.build();
    }

    /** Every transfer in the caller's feed, 100 to a page. */
    public static Query all() {
      return new Query(SearchLogRequest.newBuilder());
    }

    /** Only those from or to this account. */
    public Query account(long account) {
      return new Query(request.toBuilder().setAccount(account));
    }

    /** Only those with exactly this reference. */
    public Query reference(String reference) {
      return new Query(request.toBuilder().setReference(reference));
    }

    /** Only those with this text in their reference, whatever the case of its ASCII letters. */
    public Query referenceContains(String part) {
      return new Query(request.toBuilder().setReferenceContains(part));
    }

    /** Only those with an amount in this range, both ends included. */
    public Query amounts(long least, long most) {
      Validation.require(least >= 0 && most >= 0, "an amount cannot be negative");
      return new Query(request.toBuilder().setMinAmount(least).setMaxAmount(most));
    }

    /** Only those that were accepted. */
    public Query acceptedOnly() {
      return new Query(request.toBuilder().setAcceptedOnly(true));
    }

    /** Only entries that were logged at or after this time. */
    public Query since(Instant time) {
      var next = request.toBuilder().setSince(Wire.nanos(time));
      // A last position tells the replica that the next page will have the times too.
      return new Query(next.hasLastPosition() ? next : next.setLastPosition(Long.MAX_VALUE));
    }

    /** Only entries that were logged at or before this time. */
    public Query until(Instant time) {
      return new Query(request.toBuilder().setUntil(Wire.nanos(time)));
    }

    /** At most this many entries in a page, up to 1,000. */
    public Query limit(int entries) {
      return new Query(request.toBuilder().setLimit(Validation.pageSize(entries)));
    }

    /** The page that follows this one. */
    public Query after(SearchPage page) {
      var next = request.toBuilder();
      return new Query(
          next.setAfterPosition(page.throughPosition()).setLastPosition(page.lastPosition()));
    }
  }
}
