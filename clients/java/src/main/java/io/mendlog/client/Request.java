package io.mendlog.client;

import com.google.protobuf.Message;
import io.mendlog.v1.ApplyControlsRequest;
import io.mendlog.v1.ApproveRequest;
import io.mendlog.v1.CreateAccountsRequest;
import io.mendlog.v1.CreateTransfersRequest;
import io.mendlog.v1.LedgerServiceGrpc;
import io.mendlog.v1.ProposeRequest;
import io.mendlog.v1.WriteResponse;
import java.util.List;
import java.util.OptionalLong;

/**
 * A write with its client ID and request number. However often it is sent, it runs once and gets
 * the same answer.
 *
 * @param clientId the client ID in the message
 * @param number the request number in the message
 * @param message the API's request, such as a {@code CreateTransfersRequest}
 * @param items how many items it has
 */
record Request(String clientId, long number, Message message, int items) {
  /** The most that the {@link #size} of a request's items may be. */
  static final long MAX_SIZE = 1_600_000;

  /** The bytes that the API counts for some items. */
  static long size(List<? extends Message> items) {
    long size = 0;
    for (Message item : items) {
      if (item instanceof io.mendlog.v1.Transfer transfer) {
        size += 125 + transfer.getReferenceBytes().size() + transfer.getAttachment().size();
      }
    }
    return size;
  }

  /** How many plain items would be as much work. An item is like 128 bytes of attachment. */
  int load() {
    int load = items;
    for (var transfer : transfers()) {
      load += transfer.getAttachment().size() / 128;
    }
    return load;
  }

  /**
   * Makes a request of items that are all transfers, all accounts or all controls, or of one
   * proposal or approval that has no number yet. It will get {@code count} outcomes.
   */
  static Request of(
      String clientId,
      long number,
      List<? extends Message> items,
      int count,
      OptionalLong incarnation) {
    Message message;
    if (items.get(0) instanceof ProposeRequest proposal) {
      message = proposal.toBuilder().setClientId(clientId).setRequestNumber(number).build();
    } else if (items.get(0) instanceof ApproveRequest approval) {
      message = approval.toBuilder().setClientId(clientId).setRequestNumber(number).build();
    } else if (items.get(0) instanceof io.mendlog.v1.Transfer) {
      var request =
          CreateTransfersRequest.newBuilder().setClientId(clientId).setRequestNumber(number);
      items.forEach(item -> request.addTransfers((io.mendlog.v1.Transfer) item));
      incarnation.ifPresent(request::setIncarnation);
      message = request.setLongReferences(true).build();
    } else if (items.get(0) instanceof io.mendlog.v1.Account) {
      var request =
          CreateAccountsRequest.newBuilder().setClientId(clientId).setRequestNumber(number);
      items.forEach(item -> request.addAccounts((io.mendlog.v1.Account) item));
      message = request.build();
    } else {
      var request =
          ApplyControlsRequest.newBuilder().setClientId(clientId).setRequestNumber(number);
      items.forEach(item -> request.addControls((io.mendlog.v1.Control) item));
      message = request.build();
    }
    return new Request(clientId, number, message, count);
  }

  Call<?, WriteResponse> newCall(Route route) {
    if (message instanceof CreateTransfersRequest transfers) {
      return new Call<>(route, LedgerServiceGrpc.getCreateTransfersMethod(), transfers, load());
    }
    if (message instanceof CreateAccountsRequest accounts) {
      return new Call<>(route, LedgerServiceGrpc.getCreateAccountsMethod(), accounts, items);
    }
    if (message instanceof ProposeRequest proposal) {
      return new Call<>(route, LedgerServiceGrpc.getProposeMethod(), proposal, items);
    }
    if (message instanceof ApproveRequest approval) {
      return new Call<>(route, LedgerServiceGrpc.getApproveMethod(), approval, items);
    }
    return new Call<>(
        route, LedgerServiceGrpc.getApplyControlsMethod(), (ApplyControlsRequest) message, items);
  }

  /** Whether a response names this request, and has one outcome for each of its items. */
  boolean isAnsweredBy(WriteResponse response) {
    return (response.getClientId().equals(clientId)
            || response.getBinaryClientId().equals(Compact.bytes(clientId)))
        && response.getRequestNumber() == number
        && response.getOutcomesCount() == items
        && response.getRepeatsList().stream()
            .allMatch(repeat -> Integer.compareUnsigned(repeat.getIndex(), items) < 0);
  }

  /** Whether it has transfers, and names no incarnation or another than this one. */
  boolean namesOtherThan(long incarnation) {
    return message instanceof CreateTransfersRequest request
        && !(request.hasIncarnation() && request.getIncarnation() == incarnation);
  }

  /** Its transfers, or none if it is another kind of write. */
  List<io.mendlog.v1.Transfer> transfers() {
    return message instanceof CreateTransfersRequest request
        ? request.getTransfersList()
        : List.of();
  }
}
