package io.mendlog.client;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.mendlog.v1.CreateTransfersRequest;
import io.mendlog.v1.GetStatusRequest;
import io.mendlog.v1.GetStatusResponse;
import io.mendlog.v1.GetTransfersRequest;
import io.mendlog.v1.LedgerServiceGrpc;
import io.mendlog.v1.ListOpenHoldsRequest;
import io.mendlog.v1.ProposeRequest;
import io.mendlog.v1.ReplicaServiceGrpc;
import io.mendlog.v1.Role;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * One period of using a replica. Any thread may use it.
 *
 * <p>A link opens with a status call. A frozen process still accepts connections, and with TLS 1.3
 * a client learns that its certificate was rejected only when it reads. No write is sent before
 * that call is answered, so when a cluster is down, callers learn that nothing ran instead of
 * getting an unknown outcome.
 */
final class Link {
  final String address;
  final ManagedChannel channel;

  /** The problem that the replica reported in its last status, if any. */
  private volatile String trouble = "";

  private volatile boolean takesBinaryIds;

  /** Whether the last status came from a release before 0.5.0. */
  private volatile boolean ignoresUnknownFields;
  private CompletableFuture<?> opening;

  Link(String address, ManagedChannel channel) {
    this.address = address;
    this.channel = channel;
  }

  /** Completes once the replica has answered a status call. */
  synchronized CompletableFuture<?> open() {
    if (opening == null || opening.isCompletedExceptionally()) {
      opening = isServing(Config.MAX_ATTEMPT_TIMEOUT);
    }
    return opening;
  }

  synchronized boolean isOpen() {
    return opening != null && opening.isDone() && !opening.isCompletedExceptionally();
  }

  String trouble() {
    return trouble;
  }

  /** Asks whether the replica is a primary or a backup that reports no problem. */
  CompletableFuture<Boolean> isServing(long timeout) {
    return status(timeout)
        .thenApply(
            status ->
                status.getTrouble().isEmpty()
                    && (status.getRole() == Role.ROLE_PRIMARY
                        || status.getRole() == Role.ROLE_BACKUP));
  }

  private CompletableFuture<GetStatusResponse> status(long timeout) {
    return call(
            ReplicaServiceGrpc.getGetStatusMethod(),
            GetStatusRequest.getDefaultInstance(),
            within(timeout))
        .thenApply(
            status -> {
              trouble = status.getTrouble();
              takesBinaryIds = status.getLevel() >= Compact.BINARY_IDS_LEVEL;
              ignoresUnknownFields = status.getVersion().matches("0\\.[0-4]\\..*");
              return status;
            });
  }

  /**
   * Makes a linearizable read, which the replica can answer only if it is up to date and can reach
   * a quorum.
   */
  CompletableFuture<?> probe(long timeout) {
    var request = GetTransfersRequest.newBuilder().addIds(UUID.randomUUID().toString()).build();
    return call(LedgerServiceGrpc.getGetTransfersMethod(), request, within(timeout));
  }

  /** Sends one request. Cancelling the future cancels the gRPC call. */
  <Q, A> CompletableFuture<A> call(MethodDescriptor<Q, A> method, Q request, CallOptions options) {
    if (ignoresUnknownFields && hasNewerField(request)) {
      // The replica would run another request than this one, and report success.
      String why =
          " runs a release from before 0.5.0, which would ignore part of this request; upgrade the"
              + " replicas first";
      return CompletableFuture.failedFuture(
          Status.FAILED_PRECONDITION.withDescription(address + why).asException());
    }
    var answer = new CompletableFuture<A>();
    ClientCall<Q, A> call = newCall(method, options);
    var listener =
        new ClientCall.Listener<A>() {
          private A received;

          @Override
          public void onMessage(A message) {
            received = message;
          }

          @Override
          public void onClose(Status status, Metadata trailers) {
            if (status.getCode() == Status.Code.INVALID_ARGUMENT) {
              // gRPC reconnects unseen, so the address may now have an older release.
              takesBinaryIds = false;
            }
            if (!status.isOk()) {
              answer.completeExceptionally(status.asException());
            } else if (received == null) {
              answer.completeExceptionally(
                  Status.INTERNAL.withDescription("it sent no answer").asException());
            } else {
              answer.complete(received);
            }
          }
        };
    start(call, shortest(request), listener);
    answer.whenComplete(
        (ignored, error) -> {
          if (answer.isCancelled()) {
            call.cancel("no longer needed", null);
          }
        });
    return answer;
  }

  /** Whether a request has a field that was added after level 3. */
  private static boolean hasNewerField(Object request) {
    List<io.mendlog.v1.Transfer> transfers = List.of();
    if (request instanceof CreateTransfersRequest write) {
      transfers = write.getTransfersList();
    } else if (request instanceof ProposeRequest proposal) {
      transfers = proposal.getTransfersList();
    }
    return request instanceof ListOpenHoldsRequest list && list.getIncoming()
        || transfers.stream()
            .flatMap(transfer -> transfer.getAllFields().keySet().stream())
            .anyMatch(field -> field.getNumber() > io.mendlog.v1.Transfer.REASON_FIELD_NUMBER);
  }

  /** The request, in the shortest form that the replica understands. */
  @SuppressWarnings("unchecked")
  private <Q> Q shortest(Q request) {
    return takesBinaryIds && request instanceof CreateTransfersRequest transfers
        ? (Q) Compact.withBinaryIds(transfers)
        : request;
  }

  /**
   * Makes a call in gRPC's root context. If this thread is serving a gRPC call of the application's
   * own, the new call would otherwise inherit that one's deadline and cancellation.
   */
  <Q, A> ClientCall<Q, A> newCall(MethodDescriptor<Q, A> method, CallOptions options) {
    io.grpc.Context previous = io.grpc.Context.ROOT.attach();
    try {
      return channel.newCall(method, options);
    } finally {
      io.grpc.Context.ROOT.detach(previous);
    }
  }

  /** Sends a call's only request, and asks for its first answer. */
  static <Q, A> void start(ClientCall<Q, A> call, Q request, ClientCall.Listener<A> listener) {
    call.start(listener, new Metadata());
    call.request(1);
    call.sendMessage(request);
    call.halfClose();
  }

  private static CallOptions within(long timeout) {
    return CallOptions.DEFAULT.withDeadlineAfter(timeout, TimeUnit.NANOSECONDS);
  }
}
