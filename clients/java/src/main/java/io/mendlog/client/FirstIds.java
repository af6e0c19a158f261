package io.mendlog.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Follows a payment by the ID that its payer gave it. */
final class FirstIds {
  private static final Duration DAY = Duration.ofDays(1);

  private FirstIds() {}

  /** See {@link Client#whyNotOpen}. */
  static CompletableFuture<Optional<Hold.NotOpen>> whyNotOpen(
      Client client, Transfer closing, long position) {
    if (closing.holdId().isEmpty()) {
      return CompletableFuture.failedFuture(
          new MendlogException.Invalid("only a post or a void names a hold"));
    }
    // A plain look-up gives only the caller's own entry if it has one. A search by time gives every
    // sender's.
    Search search = Search.of(closing.holdId().get());
    return client
        .transfers(search)
        .thenApply(found -> search.since(found.windowStart().orElse(Instant.EPOCH).plusNanos(1)))
        .thenCompose(client::transfers)
        .thenCompose(found -> whyNotOpen(client, closing, position, found));
  }

  private static CompletableFuture<Optional<Hold.NotOpen>> whyNotOpen(
      Client client, Transfer closing, long position, Search.Found found) {
    var placed =
        found.entries().stream()
            .filter(entry -> entry.position() < position && isHoldOf(entry, closing))
            .mapToLong(Entry::position)
            .max();
    if (placed.isEmpty()) {
      return completedFuture(
          Optional.of(Hold.NotOpen.NEVER_PLACED).filter(why -> found.windowStart().isEmpty()));
    }
    return client
        .hold(placed.getAsLong())
        .thenCompose(
            hold ->
                hold.map(it -> fate(client, it, position))
                    .orElse(completedFuture(Optional.empty())));
  }

  private static boolean isHoldOf(Entry entry, Transfer closing) {
    Transfer hold = entry.transfer().orElseThrow();
    return entry.accepted()
        && hold.kind() == Transfer.Kind.HOLD
        && hold.debitAccount() == closing.debitAccount()
        && hold.creditAccount() == closing.creditAccount();
  }

  private static CompletableFuture<Optional<Hold.NotOpen>> fate(
      Client client, Hold hold, long position) {
    boolean wasClosed = hold.closedBy().filter(entry -> entry.position() < position).isPresent();
    return switch (wasClosed ? hold.state() : Hold.State.OPEN) {
      case POSTED -> completedFuture(Optional.of(Hold.NotOpen.POSTED));
      case VOIDED -> completedFuture(Optional.of(Hold.NotOpen.VOIDED));
      case EXPIRED -> completedFuture(Optional.of(Hold.NotOpen.EXPIRED));
      case UNRECOGNIZED -> completedFuture(Optional.empty());
      // If it was not due, it had been closed only by the same chain, which was undone.
      case OPEN ->
          client
              .positionSoFar(hold.deadline().minusNanos(1))
              .thenApply(last -> Optional.of(Hold.NotOpen.EXPIRED).filter(why -> last < position));
    };
  }

  /** The position of a sender's accepted entry, if its ID is in use or it is not before a date. */
  static CompletableFuture<Long> positionOf(Client client, Sender sender, UUID id, Instant date) {
    return exact(client, sender)
        .thenCompose(exact -> find(client, exact, id, date))
        .thenApply(uses -> sole(uses, id, date));
  }

  /** The operator's look-up of its "own" IDs fails for one that it has only repeated for a bank. */
  private static CompletableFuture<Sender> exact(Client client, Sender sender) {
    if (!(sender instanceof Sender.Own)) {
      return completedFuture(sender);
    }
    // Only the operator is given the defaults.
    return client
        .limits()
        .thenApply(
            all -> all.stream().anyMatch(it -> it.bank().isEmpty()) ? Sender.OPERATOR : sender);
  }

  /** The sender's accepted uses of the ID, as far as they are needed to find that of this date. */
  private static CompletableFuture<List<Entry>> find(
      Client client, Sender sender, UUID id, Instant date) {
    Search search = Search.of(id).sentBy(sender);
    return client
        .transfers(search.includingKept())
        .thenCompose(
            found -> {
              List<Entry> recent = accepted(found, sender);
              // A random ID that is in use may have had an earlier use, which has been forgotten.
              boolean mayBeReused =
                  id.version() != 7 && found.windowStart().filter(date::isAfter).isEmpty();
              if (found.windowStart().isEmpty() || !meant(recent, date).isEmpty() && !mayBeReused) {
                return completedFuture(recent);
              }
              Instant windowStart = found.windowStart().get();
              return client
                  .transfers(search.since(date.minus(DAY)).until(date.plus(DAY)))
                  .thenApply(near -> merged(recent, accepted(near, sender)))
                  .thenCompose(
                      uses -> {
                        if (!meant(uses, date).isEmpty() || date.plus(DAY).isAfter(windowStart)) {
                          return completedFuture(uses);
                        }
                        // A payment can be logged as long after its date as the window lasts.
                        return client
                            .transfers(search.since(date.plus(DAY)).until(windowStart))
                            .thenApply(late -> merged(uses, accepted(late, sender)));
                      });
            });
  }

  /** The entries of both lists, each once. */
  private static List<Entry> merged(List<Entry> some, List<Entry> more) {
    var all = new TreeMap<Long, Entry>();
    some.forEach(entry -> all.put(entry.position(), entry));
    more.forEach(entry -> all.put(entry.position(), entry));
    return List.copyOf(all.values());
  }

  /** The uses that were created at exactly this date, or else all that may have been made then. */
  private static List<Entry> meant(List<Entry> uses, Instant date) {
    List<Entry> exact =
        uses.stream()
            .filter(entry -> entry.transfer().orElseThrow().createdAt().equals(Optional.of(date)))
            .toList();
    return exact.isEmpty() ? uses.stream().filter(it -> mayBeMeant(it, date)).toList() : exact;
  }

  /** A replica of 0.6.0 adds the banks' transfers that the operator has repeated. */
  private static List<Entry> accepted(Search.Found found, Sender sender) {
    boolean operator = sender instanceof Sender.Operator;
    return found.entries().stream()
        .filter(entry -> entry.accepted() && (!operator || entry.senderBank().isEmpty()))
        .toList();
  }

  /** With another date, a random ID names another payment. */
  private static boolean mayBeMeant(Entry entry, Instant date) {
    Transfer transfer = entry.transfer().orElseThrow();
    Predicate<Instant> isNear = time -> Duration.between(time, date).abs().compareTo(DAY) <= 0;
    return transfer.id().version() == 7
        || transfer.createdAt().map(isNear::test).orElse(true)
        || isNear.test(entry.time());
  }

  private static long sole(List<Entry> uses, UUID id, Instant date) {
    List<Entry> entries = meant(uses, date);
    if (entries.isEmpty() && !uses.isEmpty()) {
      throw new MendlogException.Precondition(
          "that sender has used the ID " + id + " only on another date, so give the position");
    }
    return switch (entries.size()) {
      case 0 -> throw new MendlogException.NotFound("that sender made no payment " + id + " then");
      case 1 -> entries.get(0).position();
      default ->
          throw new MendlogException.Precondition(
              "that sender has used the ID " + id + " more than once, so give the position");
    };
  }
}
