package io.mendlog.client;

import com.google.protobuf.Message;
import java.util.List;

/**
 * Which of a client's batchers sends a write. A request that must wait holds up the writes that are
 * merged with it or queued behind it, so those that wait for different things share no batcher.
 */
enum Lane {
  /** It needs only a quorum. */
  PLAIN,
  /** A post waits while the replicas' clocks disagree on whether it is late. */
  POSTS,
  /** A hold waits while the replicas' clocks disagree. */
  HOLDS,
  /** A return may wait for the archive. */
  RETURNS;

  /** The last lane that any of a write's items needs. */
  static Lane of(List<? extends Message> items) {
    Lane lane = PLAIN;
    for (Message item : items) {
      if (item instanceof io.mendlog.v1.Transfer transfer && of(transfer).compareTo(lane) > 0) {
        lane = of(transfer);
      }
    }
    return lane;
  }

  private static Lane of(io.mendlog.v1.Transfer transfer) {
    return switch (transfer.getKind()) {
      case TRANSFER_KIND_POST -> POSTS;
      case TRANSFER_KIND_HOLD -> HOLDS;
      case TRANSFER_KIND_RETURN -> RETURNS;
      default -> PLAIN;
    };
  }
}
