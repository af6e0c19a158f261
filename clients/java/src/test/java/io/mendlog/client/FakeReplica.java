package io.mendlog.client;

import io.grpc.Server;
import io.grpc.Status;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import io.mendlog.v1.CreateTransfersRequest;
import io.mendlog.v1.GetLogPositionRequest;
import io.mendlog.v1.GetLogPositionResponse;
import io.mendlog.v1.GetStatusRequest;
import io.mendlog.v1.GetStatusResponse;
import io.mendlog.v1.GetTransfersRequest;
import io.mendlog.v1.GetTransfersResponse;
import io.mendlog.v1.LedgerServiceGrpc;
import io.mendlog.v1.ReadLogRequest;
import io.mendlog.v1.ReadLogResponse;
import io.mendlog.v1.ReplicaServiceGrpc;
import io.mendlog.v1.Role;
import io.mendlog.v1.WriteResponse;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * A healthy backup whose answers to writes are given by the test, since a real one cannot be
 * overloaded on demand.
 */
final class FakeReplica implements AutoCloseable {
  /** A request that has arrived and is not yet answered. */
  record Pending(CreateTransfersRequest request, StreamObserver<WriteResponse> reply) {
    /**
     * Accepts every transfer. Each one's position is its request's first amount, plus its index.
     */
    void accept() {
      answer(io.mendlog.v1.Outcome.OUTCOME_ACCEPTED_VALUE);
    }

    void answer(int outcome) {
      answer(
          WriteResponse.newBuilder()
              .setFirstPosition(request.getTransfers(0).getAmount())
              .addAllOutcomesValue(Collections.nCopies(request.getTransfersCount(), outcome))
              .build());
    }

    /** Names this request in the response, unless that names another. */
    void answer(WriteResponse response) {
      reply.onNext(
          WriteResponse.newBuilder()
              .setClientId(request.getClientId())
              .setRequestNumber(request.getRequestNumber())
              .mergeFrom(response)
              .build());
      reply.onCompleted();
    }

    void fail(Status status) {
      reply.onError(status.asException());
    }

    List<Long> amounts() {
      return request.getTransfersList().stream().map(io.mendlog.v1.Transfer::getAmount).toList();
    }
  }

  final BlockingQueue<Pending> writes = new LinkedBlockingQueue<>();

  /** The release that its status names. */
  volatile String version = "";

  /** Whether it leaves status calls unanswered. */
  volatile boolean isSilent;

  /** How look-ups of transfers end. */
  volatile Status lookUps = Status.OK;

  /** What look-ups that end with OK find. */
  volatile Function<GetTransfersRequest, GetTransfersResponse> found =
      request -> GetTransfersResponse.getDefaultInstance();

  /** Answers a read of the log. */
  volatile Consumer<StreamObserver<ReadLogResponse>> feeds =
      reply -> reply.onError(Status.UNIMPLEMENTED.asException());

  private final Server server;

  FakeReplica() {
    var status =
        new ReplicaServiceGrpc.ReplicaServiceImplBase() {
          @Override
          public void getStatus(GetStatusRequest request, StreamObserver<GetStatusResponse> reply) {
            if (isSilent) {
              return;
            }
            var answer = GetStatusResponse.newBuilder().setRole(Role.ROLE_BACKUP);
            answer.setVersion(version);
            reply.onNext(answer.build());
            reply.onCompleted();
          }
        };
    var ledger =
        new LedgerServiceGrpc.LedgerServiceImplBase() {
          @Override
          public void createTransfers(
              CreateTransfersRequest request, StreamObserver<WriteResponse> reply) {
            writes.add(new Pending(request, reply));
          }

          @Override
          public void readLog(ReadLogRequest request, StreamObserver<ReadLogResponse> reply) {
            feeds.accept(reply);
          }

          /** The log has seven entries, and the time of each is its position. */
          @Override
          public void getLogPosition(
              GetLogPositionRequest request, StreamObserver<GetLogPositionResponse> reply) {
            var answer = GetLogPositionResponse.newBuilder().setPosition(7);
            reply.onNext(answer.setPositionAtTime(Math.min(request.getTime(), 7)).build());
            reply.onCompleted();
          }

          @Override
          public void getTransfers(
              GetTransfersRequest request, StreamObserver<GetTransfersResponse> reply) {
            if (lookUps.isOk()) {
              reply.onNext(found.apply(request));
              reply.onCompleted();
            } else {
              reply.onError(lookUps.asException());
            }
          }
        };
    try {
      server =
          NettyServerBuilder.forAddress(new InetSocketAddress("127.0.0.1", 0))
              .addService(status)
              .addService(ledger)
              .build()
              .start();
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  String address() {
    return "127.0.0.1:" + server.getPort();
  }

  Pending next() throws InterruptedException {
    return writes.take();
  }

  @Override
  public void close() {
    server.shutdownNow();
  }
}
