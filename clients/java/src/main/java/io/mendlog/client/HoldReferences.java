package io.mendlog.client;

import io.mendlog.v1.HoldState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Looks up the references of open holds, which a replica of the level 4 release leaves out. */
final class HoldReferences {
  private HoldReferences() {}

  /** Decodes holds, each with its reference. */
  static CompletableFuture<List<Hold>> decode(Client client, List<io.mendlog.v1.Hold> holds) {
    Map<Integer, List<UUID>> lacking = new HashMap<>();
    for (var hold : holds) {
      if (hold.getState() == HoldState.HOLD_STATE_OPEN && !hold.hasReference()) {
        lacking
            .computeIfAbsent(hold.getSenderBank(), bank -> new ArrayList<>())
            .add(UUID.fromString(hold.getId()));
      }
    }
    Map<Long, Entry> placed = new ConcurrentHashMap<>();
    List<CompletableFuture<?>> lookUps = new ArrayList<>();
    lacking.forEach(
        (bank, ids) -> {
          Search search = Search.of(ids).sentBy(bank == 0 ? Sender.OPERATOR : Sender.bank(bank));
          var entries = client.transfers(search).thenApply(Search.Found::entries);
          lookUps.add(entries.thenAccept(all -> all.forEach(it -> placed.put(it.position(), it))));
        });
    return CompletableFuture.allOf(lookUps.toArray(CompletableFuture<?>[]::new))
        .thenApply(done -> Wire.map(holds, hold -> decode(hold, placed.get(hold.getPosition()))));
  }

  private static Hold decode(io.mendlog.v1.Hold hold, Entry placed) {
    if (placed == null) {
      return Wire.decode(hold);
    }
    String reference = placed.transfer().orElseThrow().reference();
    return Wire.decode(hold.toBuilder().setReference(reference).build());
  }
}
