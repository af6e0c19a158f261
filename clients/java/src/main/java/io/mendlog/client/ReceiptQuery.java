package io.mendlog.client;

import io.mendlog.v1.GetReceiptRequest;
import java.util.UUID;

/** Names the entry for which {@link Client#signedReceipt} fetches a receipt. */
public final class ReceiptQuery {
  final GetReceiptRequest request;

  private ReceiptQuery(GetReceiptRequest.Builder request) {
    this.request = request.build();
  }

  /** The entry at a log position, which may be of any age. */
  public static ReceiptQuery position(long position) {
    return new ReceiptQuery(GetReceiptRequest.newBuilder().setPosition(position));
  }

  /** The transfer in the ID window that {@code sender} sent with this ID. */
  public static ReceiptQuery transfer(Sender sender, UUID id) {
    var request = GetReceiptRequest.newBuilder().setTransferId(id.toString());
    Wire.senderBank(sender).ifPresent(request::setSenderBank);
    return new ReceiptQuery(request);
  }

  /**
   * Makes the receipt also prove the entry's client ID, its request number and the exact reason for
   * a refusal. A payee is not shown these, so do not give such a receipt to another bank. This has
   * no effect unless the caller sent the entry or is the operator.
   */
  public ReceiptQuery withRequest() {
    return new ReceiptQuery(request.toBuilder().setWithRequest(true));
  }
}
