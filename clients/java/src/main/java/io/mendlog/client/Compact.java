package io.mendlog.client;

import com.google.protobuf.ByteString;
import io.mendlog.v1.CreateTransfersRequest;
import io.mendlog.v1.ReadLogResponse;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/** Converts between the API's text forms and the shorter ones that go over the network. */
final class Compact {
  /**
   * From this level, every replica takes binary IDs. The replica's release would not do, because a
   * proxy may pass each call to a different replica.
   */
  static final int BINARY_IDS_LEVEL = 6;

  private Compact() {}

  /** A copy that a replica takes for the same request. This client must have written its IDs. */
  static CreateTransfersRequest withBinaryIds(CreateTransfersRequest request) {
    var copy = request.toBuilder().clearTransfers();
    copy.clearClientId().setBinaryClientId(bytes(request.getClientId()));
    for (var transfer : request.getTransfersList()) {
      var shorter = transfer.toBuilder().clearId().setBinaryId(bytes(transfer.getId()));
      if (!transfer.getHoldId().isEmpty()) {
        shorter.clearHoldId().setBinaryHoldId(bytes(transfer.getHoldId()));
      }
      copy.addTransfers(shorter);
    }
    return copy.build();
  }

  /** A page's entries, each with its own position, time, client ID and date. */
  static List<io.mendlog.v1.Entry> entries(ReadLogResponse page) {
    var entries = new ArrayList<io.mendlog.v1.Entry>(page.getEntriesCount());
    long position = 0;
    long time = 0;
    long date = 0;
    ByteString client = ByteString.EMPTY;
    for (var entry : page.getEntriesList()) {
      boolean follows = entry.getPositionStep() != 0;
      position = follows ? position + entry.getPositionStep() : entry.getPosition();
      time = follows ? time + entry.getTimeStep() : entry.getTime();
      client = entry.getBinaryClientId().isEmpty() ? client : entry.getBinaryClientId();
      var whole = entry.toBuilder().setPosition(position).setTime(time);
      if (entry.getRequestNumber() != 0) {
        whole.setBinaryClientId(client);
      }
      var transfer = entry.hasNote() ? entry.getNote() : entry.getTransfer();
      if (transfer.getCreatedAt() != 0) {
        date = transfer.getCreatedAt();
      } else if (transfer.getNamedByDate() || entry.hasDateStep()) {
        date += entry.getDateStep();
        (entry.hasNote() ? whole.getNoteBuilder() : whole.getTransferBuilder()).setCreatedAt(date);
      }
      entries.add(whole.build());
    }
    return entries;
  }

  /** The ID that a text field and its binary field give, if either is set. */
  static Optional<UUID> id(String text, ByteString binary) {
    if (binary.isEmpty()) {
      return text.isEmpty() ? Optional.empty() : Optional.of(UUID.fromString(text));
    }
    ByteBuffer bytes = binary.asReadOnlyByteBuffer();
    return Optional.of(new UUID(bytes.getLong(), bytes.getLong()));
  }

  static ByteString bytes(String text) {
    UUID id = UUID.fromString(text);
    var bytes = ByteBuffer.allocate(16);
    bytes.putLong(id.getMostSignificantBits()).putLong(id.getLeastSignificantBits());
    return ByteString.copyFrom(bytes.array());
  }
}
