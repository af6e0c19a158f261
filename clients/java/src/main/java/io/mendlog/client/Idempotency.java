package io.mendlog.client;

import io.mendlog.v1.GetTransfersResponse;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Makes transfers idempotent across processes: one that is sent again with the same ID gets its
 * original outcome.
 *
 * <p>After a crash a payment goes in a new request, and if it ran before, the ledger reports only a
 * duplicate ID. That is not a refusal, because the money may have moved. So the client looks up the
 * ID's owner, which is the first transfer that used it, and this class compares the two.
 */
final class Idempotency {
  /** How far a transfer's date may be ahead of the ledger's clock, in nanoseconds. */
  private static final long MAX_DATE_LEAD = 3_600_000_000_000L;

  private Idempotency() {}

  /** The earliest time at which the transfers with these IDs can have been logged. */
  static long searchFrom(List<io.mendlog.v1.Transfer> transfers, Set<String> ids) {
    var named = transfers.stream().filter(transfer -> ids.contains(transfer.getId()));
    long earliest = named.mapToLong(io.mendlog.v1.Transfer::getCreatedAt).min().orElse(0);
    return Math.max(MAX_DATE_LEAD, earliest) - MAX_DATE_LEAD;
  }

  /** Adds the entries that are not newer than the request of {@code receipts}. */
  static void addOwners(
      Map<String, List<io.mendlog.v1.Entry>> owners,
      List<io.mendlog.v1.Entry> entries,
      List<Receipt> receipts) {
    long last = receipts.get(receipts.size() - 1).position();
    for (var entry : entries) {
      if (entry.getPosition() <= last) {
        String id = Wire.transferOrNote(entry).getId();
        owners.computeIfAbsent(id, unused -> new ArrayList<>()).add(entry);
      }
    }
  }

  /**
   * Removes and returns the owners that may hide a transfer's first use: it may have run and been
   * forgotten, before its ID was used with another date. That later use's refusal, or its other
   * contents, would be a false answer. So would a different transfer that was too old, unless the
   * archive {@code wasSearched}.
   */
  static List<io.mendlog.v1.Entry> takeLaterUses(
      Map<String, List<io.mendlog.v1.Entry>> owners,
      List<io.mendlog.v1.Transfer> transfers,
      GetTransfersResponse found,
      boolean wasSearched) {
    List<io.mendlog.v1.Entry> later = new ArrayList<>();
    for (var transfer : transfers) {
      long date = transfer.getCreatedAt();
      var uses = owners.get(transfer.getId());
      if (uses == null || found.getWindowStart() == 0) {
        continue;
      }
      boolean isOld =
          found.getForgotten().getEpochs() > 0 && date > 0 && date <= found.getWindowStart();
      if (isOld && uses.stream().noneMatch(use -> settles(use, transfer))
          || !wasSearched && uses.stream().allMatch(use -> isLateRival(use, transfer))) {
        later.addAll(owners.remove(transfer.getId()));
      }
    }
    return later;
  }

  private static boolean settles(io.mendlog.v1.Entry use, io.mendlog.v1.Transfer transfer) {
    return hasSameDate(use, transfer)
        || Wire.decode(use.getOutcome()) == Outcome.ACCEPTED && isRepeat(use, transfer);
  }

  private static boolean isLateRival(io.mendlog.v1.Entry use, io.mendlog.v1.Transfer transfer) {
    return Wire.decode(use.getOutcome()) == Outcome.TOO_OLD && !isRepeat(use, transfer);
  }

  private static boolean hasSameDate(io.mendlog.v1.Entry use, io.mendlog.v1.Transfer transfer) {
    return Wire.transferOrNote(use).getCreatedAt() == transfer.getCreatedAt();
  }

  private static boolean isRepeat(io.mendlog.v1.Entry use, io.mendlog.v1.Transfer transfer) {
    return Wire.decode(transfer).isRepeatOf(Wire.decode(Wire.transferOrNote(use)));
  }

  /** Of several refusals of a transfer, the one with the lowest rank is its first outcome. */
  private static int rank(io.mendlog.v1.Entry refusal, io.mendlog.v1.Transfer transfer) {
    boolean isTooOld = Wire.decode(refusal.getOutcome()) == Outcome.TOO_OLD;
    return (isTooOld ? 2 : 0) + (hasSameDate(refusal, transfer) ? 0 : 1);
  }

  /** The IDs that the ledger reported as duplicates. */
  static Set<String> duplicateIds(List<io.mendlog.v1.Transfer> transfers, List<Receipt> receipts) {
    Set<String> ids = new LinkedHashSet<>();
    for (int index = 0; index < transfers.size(); index++) {
      if (receipts.get(index).outcome() == Outcome.DUPLICATE_ID) {
        ids.add(transfers.get(index).getId());
      }
    }
    return ids;
  }

  /**
   * Replaces the receipt of each duplicate with the original one, if the two transfers are
   * identical.
   *
   * <p>A chain must never appear partly accepted. That could happen if it shared some transfers
   * with an earlier accepted chain, so those remain duplicates.
   */
  static List<Receipt> withFirstOutcomes(
      List<io.mendlog.v1.Transfer> transfers,
      List<Receipt> receipts,
      Map<String, List<io.mendlog.v1.Entry>> owners) {
    List<Receipt> settled = new ArrayList<>();
    int chainStart = 0;
    for (int index = 0; index < transfers.size(); index++) {
      io.mendlog.v1.Transfer transfer = transfers.get(index);
      settled.add(firstReceipt(transfer, receipts.get(index), owners.get(transfer.getId())));
      if (transfer.getLinked()) {
        continue;
      }
      boolean isWhole = settled.subList(chainStart, index + 1).stream().allMatch(Receipt::accepted);
      // A member that is too old leaves the whole chain's first outcome in doubt.
      boolean isTooOld =
          settled.subList(chainStart, index + 1).stream()
              .anyMatch(receipt -> receipt.outcome() == Outcome.TOO_OLD);
      for (int member = chainStart; member <= index && !isWhole; member++) {
        if (settled.get(member).accepted()) {
          Receipt given = receipts.get(member);
          settled.set(
              member, isTooOld ? new Receipt(given.position(), Outcome.TOO_OLD, false) : given);
        }
      }
      chainStart = index + 1;
    }
    return List.copyOf(settled);
  }

  private static Receipt firstReceipt(
      io.mendlog.v1.Transfer transfer, Receipt receipt, List<io.mendlog.v1.Entry> uses) {
    if (receipt.outcome() != Outcome.DUPLICATE_ID) {
      return receipt;
    }
    io.mendlog.v1.Entry refused = null;
    for (var use : uses) {
      Outcome outcome = Wire.decode(use.getOutcome());
      if (outcome != Outcome.DUPLICATE_ID && isRepeat(use, transfer)) {
        if (outcome == Outcome.ACCEPTED) {
          return new Receipt(use.getPosition(), outcome, true);
        }
        if (refused == null || rank(use, transfer) < rank(refused, transfer)) {
          refused = use;
        }
      }
    }
    if (refused == null) {
      return receipt;
    }
    // A refusal says that no money has moved under the ID. That is untrue if a different transfer
    // was accepted under it, other than another bank's leg of the same payment.
    for (var use : uses) {
      if (Wire.decode(use.getOutcome()) == Outcome.ACCEPTED
          && (use.getSenderBank() == refused.getSenderBank()
              || Wire.transferOrNote(use).getDebitAccount() == transfer.getDebitAccount())) {
        return receipt;
      }
    }
    return new Receipt(refused.getPosition(), Wire.decode(refused.getOutcome()), true);
  }
}
