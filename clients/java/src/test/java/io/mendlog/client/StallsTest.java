package io.mendlog.client;

import static io.mendlog.client.Client.await;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.grpc.InsecureChannelCredentials;
import io.grpc.Status;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests of mistakes and rare moments after which a client could make no more progress. */
class StallsTest {
  /**
   * The thread is made to end whenever it is idle, so that many tasks arrive just as it ends. With
   * one thread at most, no timing can fail this test.
   */
  @Test
  void tasksThatArriveAsTheIdleThreadEndsNeverRunTogether() throws Exception {
    var route = new Route(List.of("127.0.0.1:1"), InsecureChannelCredentials.create(), 1, 1);
    route.loop.setKeepAliveTime(1, TimeUnit.NANOSECONDS);
    var running = new AtomicInteger();
    var overlapped = new AtomicBoolean();
    Runnable task =
        () -> {
          if (running.incrementAndGet() > 1) {
            overlapped.set(true);
          }
          spin(100_000);
          running.decrementAndGet();
        };
    long end = System.nanoTime() + TimeUnit.SECONDS.toNanos(3);
    for (int round = 0; System.nanoTime() - end < 0 && !overlapped.get(); round++) {
      route.loop.execute(task);
      var second = route.loop.submit(task);
      while (!second.isDone()) {
        Thread.yield();
      }
      spin(round % 200 * 50);
    }
    route.close();
    assertFalse(overlapped.get());
    assertEquals(1, route.loop.getMaximumPoolSize());
  }

  private static void spin(long nanos) {
    long end = System.nanoTime() + nanos;
    while (System.nanoTime() - end < 0) {
      Thread.onSpinWait();
    }
  }

  /** The fourth refusal comes over two seconds after the first. A fifth read would succeed. */
  @Test
  void aReadOfTheLogThatAHealthyReplicaKeepsRefusingSlowlyEndsAtItsDeadline() {
    try (var replica = new FakeReplica();
        var client = Client.builder(replica.address()).deadline(Duration.ofSeconds(2)).build()) {
      var reads = new AtomicInteger();
      replica.feeds =
          reply -> {
            if (reads.incrementAndGet() > 4) {
              reply.onCompleted();
            } else {
              CompletableFuture.delayedExecutor(900, TimeUnit.MILLISECONDS)
                  .execute(() -> reply.onError(Status.UNAVAILABLE.asException()));
            }
          };
      var feed = client.feed(Feed.Query.after(Feed.Cursor.START));
      assertThrows(MendlogException.Unavailable.class, feed::next);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"127.0.0.300:7400", "ledger_1:7400", "ledger..1:7400", "[1.2]:7400"})
  void anAddressThatCannotBeDialedIsRefusedAtOnce(String mistyped) {
    var builder = Client.builder("127.0.0.1:1", mistyped).inOrder();
    assertThrows(MendlogException.Invalid.class, builder::build);
  }
}
