package io.mendlog.client;

import io.mendlog.v1.Repeat;
import io.mendlog.v1.WriteResponse;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/**
 * The answer to a write. A transfer that is sent again with the same ID gets its original outcome.
 *
 * <p>After a crash a payment goes in a new request. If it ran before, its outcome is only that it
 * is a duplicate or too old, and the replica says beside that what became of it. This class reports
 * what the replica says, and decides nothing.
 */
final class Answer {
  /** Why an answer that leaves a repeat unexplained is no answer. */
  static final String UNEXPLAINED =
      "a transfer did not run now, and this replica cannot say what became of it before: its"
          + " archive is slow or out of reach, or it runs release 0.5";

  private final List<Receipt> receipts = new ArrayList<>();
  private final BitSet unexplained = new BitSet();

  /** Reads a response that {@linkplain Request#isAnsweredBy answers} the request. */
  Answer(Request request, WriteResponse response) {
    // Release 0.5 lists no repeat. In other writes, a duplicate that is not listed is an account.
    boolean isTransfers = !request.transfers().isEmpty();
    for (var given : response.getOutcomesList()) {
      Outcome outcome = Wire.decode(given);
      int index = receipts.size();
      unexplained.set(
          index, outcome == Outcome.TOO_OLD || isTransfers && outcome == Outcome.DUPLICATE_ID);
      long moved = index < response.getMovedCount() ? response.getMoved(index) : 0;
      receipts.add(new Receipt(response.getFirstPosition() + index, outcome, false, moved));
    }
    response.getRepeatsList().forEach(this::explain);
  }

  private void explain(Repeat repeat) {
    int index = repeat.getIndex();
    Receipt given = receipts.get(index);
    Outcome firstOutcome = Wire.decode(repeat.getFirstOutcome());
    var first = new Receipt(repeat.getFirstPosition(), firstOutcome, true, repeat.getFirstMoved());
    Receipt known =
        switch (repeat.getKind()) {
          case REPEAT_KIND_SAME -> first;
          case REPEAT_KIND_NEVER_RAN -> first.position() == 0 ? given : first;
          case REPEAT_KIND_CONFLICT -> new Receipt(given.position(), Outcome.DUPLICATE_ID, false);
          case REPEAT_KIND_PROVISIONAL ->
              new Receipt(given.position(), Outcome.TOO_MANY_UNDATED_IDS, false);
          // With a position, the replica cannot say more however often it is asked.
          case REPEAT_KIND_UNKNOWN ->
              first.position() == 0
                  ? null
                  : new Receipt(given.position(), Outcome.ID_UNVERIFIABLE, false);
          default -> null;
        };
    if (known != null) {
      receipts.set(index, known);
    }
    unexplained.set(index, known == null && given.outcome() != Outcome.ID_UNVERIFIABLE);
  }

  /** The receipts of some items, unless the true outcome of one of them is not known. */
  Optional<List<Receipt>> receipts(int offset, int count) {
    return unexplained.get(offset, offset + count).isEmpty()
        ? Optional.of(List.copyOf(receipts.subList(offset, offset + count)))
        : Optional.empty();
  }
}
