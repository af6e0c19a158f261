package io.mendlog.client;

import io.mendlog.v1.GetTransfersRequest;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/**
 * A look-up of transfers by ID, for {@link Client#transfers(Search)}.
 *
 * <p>With no sender, an ID gives your own entry if you have one, and otherwise every other sender's
 * that you may see. Any bank can pay you a penny under any ID, so check the sender, the accounts
 * and the amount of what you find.
 *
 * <p>With no times, it searches the ID window. Older history is read from the archive, so keep a
 * range short.
 */
public final class Search {
  final GetTransfersRequest request;

  private Search(GetTransfersRequest.Builder request) {
    this.request = request.build();
  }

  /** Looks for one ID. */
  public static Search of(UUID id) {
    return of(List.of(id));
  }

  /** Looks for from 1 to 10,000 IDs. */
  public static Search of(Collection<UUID> ids) {
    return new Search(
        GetTransfersRequest.newBuilder().addAllIds(ids.stream().map(UUID::toString).toList()));
  }

  /** Finds only the entries of one sender, accepted or refused. */
  public Search sentBy(Sender sender) {
    var next = request.toBuilder().setOwnOnly(sender instanceof Sender.Own).clearSenderBank();
    Wire.senderBank(sender).ifPresent(next::setSenderBank);
    return new Search(next);
  }

  /** Searches what was logged at or after this time, instead of the ID window. */
  public Search since(Instant time) {
    return new Search(request.toBuilder().setSince(Wire.nanos(time)));
  }

  /** Searches what was logged at or before this time, instead of the ID window. */
  public Search until(Instant time) {
    return new Search(request.toBuilder().setUntil(Wire.nanos(time)));
  }

  /** Also finds the IDs from before the window that the ledger keeps for good. */
  Search includingKept() {
    return new Search(request.toBuilder().setIncludeKept(true));
  }

  /**
   * What a search found. Finding nothing does not prove that a transfer will never run: it may
   * still be on its way.
   *
   * @param entries the entries that own the IDs, in the order asked
   * @param notInWindow the IDs that a search of the window did not find, if any history has left
   *     it; they are not known to be unused
   * @param windowStart all that was logged after this is in the window; empty while the whole log
   *     is
   */
  public record Found(List<Entry> entries, List<UUID> notInWindow, Optional<Instant> windowStart) {
    /** Copies the lists. */
    public Found {
      entries = List.copyOf(entries);
      notInWindow = List.copyOf(notInWindow);
    }
  }
}
