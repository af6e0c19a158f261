package io.mendlog.client;

import io.mendlog.v1.GetTransfersRequest;
import io.mendlog.v1.GetTransfersResponse;
import io.mendlog.v1.LedgerServiceGrpc;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * One look-up of transfers, with all their attachments. An answer has only 1 MiB of them, so this
 * asks again for the rest.
 */
final class LookUp {
  private final CompletableFuture<GetTransfersResponse> result = new CompletableFuture<>();
  private final Route route;
  private final GetTransfersRequest request;
  private final Consumer<Call<?, ?>> start;

  /** For the position of each entry that lacks its attachment, its places in the answer. */
  private final Map<Long, List<Integer>> partial = new HashMap<>();

  private GetTransfersResponse.Builder answer;

  private LookUp(Route route, GetTransfersRequest request, Consumer<Call<?, ?>> start) {
    this.route = route;
    this.request = request;
    this.start = start;
  }

  /** Makes the look-up. {@code start} must start each call that it is given. */
  static CompletableFuture<GetTransfersResponse> run(
      Route route, GetTransfersRequest request, Consumer<Call<?, ?>> start) {
    var lookUp = new LookUp(route, request, start);
    lookUp.ask(request, lookUp::onFirstAnswer);
    return lookUp.result;
  }

  private void ask(GetTransfersRequest asked, Consumer<GetTransfersResponse> then) {
    int items = Config.ITEMS_PER_ENTRY * asked.getIdsCount();
    var call = new Call<>(route, LedgerServiceGrpc.getGetTransfersMethod(), asked, items);
    call.answer.whenComplete(
        (found, error) -> {
          if (error == null) {
            then.accept(found);
          } else {
            result.completeExceptionally(error);
          }
        });
    start.accept(call);
  }

  private void onFirstAnswer(GetTransfersResponse first) {
    answer = first.toBuilder();
    for (int place = 0; place < first.getEntriesCount(); place++) {
      var entry = first.getEntries(place);
      if (entry.getOmittedAttachment() != 0) {
        partial.computeIfAbsent(entry.getPosition(), position -> new ArrayList<>()).add(place);
      }
    }
    beginRound(256);
  }

  /** Asks for all that is missing. The later rounds are for IDs that several senders have used. */
  private void beginRound(int atOnce) {
    if (partial.isEmpty()) {
      result.complete(answer.build());
    } else if (atOnce == 0) {
      result.completeExceptionally(
          new MendlogException.Unavailable(
              "some attachments could not be read; name the sender, and try again"));
    } else {
      var entries = partial.values().stream().map(places -> answer.getEntries(places.get(0)));
      askAgain(entries.map(it -> Wire.transferOrNote(it).getId()).distinct().toList(), atOnce);
    }
  }

  private void askAgain(List<String> ids, int atOnce) {
    if (ids.isEmpty()) {
      beginRound(atOnce / 16);
      return;
    }
    int count = Math.min(ids.size(), atOnce);
    ask(
        request.toBuilder().clearIds().addAllIds(ids.subList(0, count)).build(),
        found -> {
          for (var entry : found.getEntriesList()) {
            if (entry.getOmittedAttachment() == 0 && partial.containsKey(entry.getPosition())) {
              partial.remove(entry.getPosition()).forEach(place -> answer.setEntries(place, entry));
            }
          }
          askAgain(ids.subList(count, ids.size()), atOnce);
        });
  }
}
