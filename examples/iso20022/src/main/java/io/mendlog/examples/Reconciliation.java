package io.mendlog.examples;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.mendlog.client.Client;
import io.mendlog.client.Control;
import io.mendlog.client.Entry;
import io.mendlog.client.Hold;
import io.mendlog.client.Limit;
import io.mendlog.client.MendlogException;
import io.mendlog.client.Outcome;
import io.mendlog.client.Receipt;
import io.mendlog.client.Search;
import io.mendlog.client.Sender;
import io.mendlog.client.Transfer;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.UUID;

/**
 * The first two steps after a restore: cancel each failure that it lost, and mark the bank.
 *
 * <p>Every other transfer names the {@link #incarnation} in which these steps were last finished,
 * even if that is 0. So none can pass a later restore's fence before its failures are true again,
 * whatever its date, and however long it was queued. Each step is safe to repeat.
 */
final class Reconciliation {
  private static final String FILE = "reconciled";

  /** The ledger runs a transfer no earlier than this before its date. */
  private static final Duration MAX_DATE_LEAD = Duration.ofHours(1);

  private final Gateway gateway;
  private final Client ledger;
  private volatile long incarnation;

  Reconciliation(Gateway gateway) throws IOException {
    this.gateway = gateway;
    ledger = gateway.ledger;
    incarnation = gateway.home.text(FILE).map(Long::parseLong).orElse(0L);
  }

  /** The only incarnation that a transfer may name. */
  long incarnation() {
    return incarnation;
  }

  /** Takes the steps for the ledger's present incarnation. */
  void run(long present) throws IOException, InterruptedException {
    Map<Long, Long> lastKept = new HashMap<>();
    for (Failures.Failure failure : gateway.failures.all()) {
      long kept =
          lastKept.computeIfAbsent(
              failure.incarnation(), it -> Client.await(ledger.lastKeptPosition(it)).orElse(0));
      if (failure.position() > kept) {
        restate(failure.id(), present);
      }
    }
    requireStillIn(present);
    mark(present);
    gateway.home.put(FILE, Long.toString(present).getBytes(UTF_8));
    incarnation = present;
  }

  /** Makes a transfer fail in this incarnation, and records where it did. */
  private void restate(UUID id, long present) throws IOException, InterruptedException {
    Optional<byte[]> message = gateway.sent.get(id + ".xml");
    if (message.isEmpty()) {
      // The bank has withdrawn a replacement that was never sent, and now never will be.
      return;
    }
    Transfer failure = gateway.toCancel(message.get());
    Transfer noHold =
        Transfer.hold(failure.debitAccount(), failure.creditAccount(), 1, gateway.scheme.timeout);
    var chain = List.of(noHold.voidHold().linkedToNext(), failure);
    Receipt receipt = Gateway.await(ledger.inIncarnation(present).submit(chain)).get(1);
    long position = isFailure(receipt) ? receipt.position() : endOf(failure, present);
    requireStillIn(present);
    gateway.failures.record(id, position, present);
  }

  /** Whether an answer shows that its transfer has not run, and never will. */
  static boolean isFailure(Receipt receipt) {
    return !receipt.accepted()
        && receipt.outcome() != Outcome.DUPLICATE_ID
        && receipt.outcome() != Outcome.ID_UNVERIFIABLE
        && receipt.outcome() != Outcome.TOO_MANY_UNDATED_IDS;
  }

  /** The position at which a first attempt that stands has failed. Waits while it is an open hold. */
  private long endOf(Transfer failure, long present) throws InterruptedException {
    Entry first = firstAttempt(failure);
    if (!first.accepted()) {
      return first.position();
    }
    Optional<Hold> hold = Client.await(ledger.hold(first.position()));
    while (hold.isPresent() && hold.get().state() == Hold.State.OPEN) {
      requireStillIn(present);
      Gateway.pause(
          "%s was rejected, but its hold is open again, until the payee or the operator voids it or it expires"
              .formatted(failure.id()));
      hold = Client.await(ledger.hold(first.position()));
    }
    requireStillIn(present);
    if (hold.isEmpty() || hold.get().state() == Hold.State.POSTED) {
      // Only the bank knows which message replaced it.
      throw new IllegalStateException(
          ("%s was rejected, but after the restore it stands as paid, from entry %d. If you replaced"
                  + " it, rename %s after the replacement's ID, and otherwise delete that file."
                  + " Then start the gateway again")
              .formatted(failure.id(), first.position(), gateway.failures.fileOf(failure.id())));
    }
    return hold.get().closedBy().orElseThrow().position();
  }

  /** The entry that used a transfer's ID. The operator shares the bank's IDs. */
  private Entry firstAttempt(Transfer failure) {
    Search window = Search.of(failure.id());
    Search history = window.since(failure.createdAt().orElseThrow().minus(MAX_DATE_LEAD));
    for (Search search : List.of(window, history)) {
      for (Sender sender : List.of(Sender.OWN, Sender.OPERATOR)) {
        for (Entry entry : Client.await(ledger.transfers(search.sentBy(sender))).entries()) {
          if (entry.transfer().orElseThrow().debitAccount() == failure.debitAccount()) {
            return entry;
          }
        }
      }
    }
    throw new IllegalStateException(
        "%s was rejected, but its ID is now in use. Look it up, and if it is not paid, delete %s"
            .formatted(failure.id(), gateway.failures.fileOf(failure.id())));
  }

  /** A mark speaks for all of a bank's senders, and a gateway knows only its own failures. */
  private void mark(long present) {
    String number = Long.toUnsignedString(present);
    System.err.println("this gateway's failures are cancelled in incarnation " + number);
    if (!gateway.scheme.isOnlySender) {
      System.err.println(
          "once the bank's other senders have cancelled theirs, run `mendlog limits set --reconciled %s`"
              .formatted(number));
      return;
    }
    var bank = OptionalInt.of(gateway.scheme.self.bank());
    var mark = new Control.SetLimit(bank, Limit.RECONCILED, OptionalLong.of(present));
    try {
      Client.await(ledger.applyControls(List.of(mark))).forEach(Receipt::orThrow);
    } catch (MendlogException.Denied | MendlogException.Refused refused) {
      // Below level 7 only the operator marks a bank, and nothing waits for that.
      System.err.println("the bank is not marked: " + refused.getMessage());
    }
  }

  /** Reads name no incarnation, so this shows that those before it were of the right log. */
  private void requireStillIn(long present) {
    if (Client.await(ledger.incarnation()) != present) {
      throw new Waiting("the ledger has been restored again");
    }
  }
}
