package io.mendlog.client;

import io.grpc.Status;
import io.mendlog.v1.ApproveRequest;
import io.mendlog.v1.CreateTransfersRequest;
import io.mendlog.v1.GetStatusResponse;
import io.mendlog.v1.ListOpenHoldsRequest;
import io.mendlog.v1.ProposeRequest;
import io.mendlog.v1.TransferKind;

/** Which requests an older release would misread, since it drops fields that it does not know. */
final class Levels {
  /**
   * The level of the release that added firm holds, funding, notes, attachments and long
   * references, lists of incoming holds, and finding a payment by its hold.
   */
  static final int FINALITY = 4;

  private static final int FINALITY_WIRE_VERSION = 12;

  /** The longest reference that every level takes. */
  private static final int SHORT_REFERENCE_BYTES = 35;

  private Levels() {}

  /** Whether a request, or an item of one, has a field that the releases before level 4 lack. */
  static boolean needsFinality(Object message) {
    if (message instanceof io.mendlog.v1.Transfer transfer) {
      return transfer.getFirm()
          || transfer.getFunding()
          || transfer.getKind() == TransferKind.TRANSFER_KIND_NOTE
          || !transfer.getAttachment().isEmpty()
          || transfer.getReferenceBytes().size() > SHORT_REFERENCE_BYTES;
    }
    if (message instanceof CreateTransfersRequest request) {
      return request.getTransfersList().stream().anyMatch(Levels::needsFinality);
    }
    if (message instanceof ListOpenHoldsRequest request) {
      return request.getIncoming();
    }
    return message instanceof ProposeRequest || message instanceof ApproveRequest;
  }

  /** Throws unless the replica's release has level 4, even if --max-level lowers its offer. */
  static void requireFinality(GetStatusResponse status) {
    if (status.getOfferedLevel() < FINALITY
        && status.getNewestWireVersion() < FINALITY_WIRE_VERSION) {
      throw Status.FAILED_PRECONDITION
          .withDescription(
              "this request needs level 4, and the replica offers only level "
                  + status.getOfferedLevel()
                  + ", so nothing ran; finish the upgrade")
          .asRuntimeException();
    }
  }
}
