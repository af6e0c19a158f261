package io.mendlog.client;

import static io.mendlog.client.Client.await;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.grpc.InsecureChannelCredentials;
import io.mendlog.v1.CreateTransfersRequest;
import io.mendlog.v1.LedgerServiceGrpc;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HedgeTest {
  @Test
  void hedgesThatNeverWinGrowRare() {
    var budget = new HedgeBudget(1, 5);
    var times = LongStream.range(0, 200).filter(at -> budget.take(at).isPresent()).boxed();
    assertEquals(List.of(0L, 2L, 6L, 14L, 30L, 62L, 126L, 190L), times.toList());
  }

  /** Slow answers have raised the timeout to its longest, so only a hedge reaches the rival. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aSlowReplicaIsLeftOnlyIfItsRivalAnswersFirst(boolean isRivalFaster) throws Exception {
    try (var slow = new FakeReplica();
        var rival = new FakeReplica()) {
      var route =
          new Route(
              List.of(slow.address(), rival.address()),
              InsecureChannelCredentials.create(),
              TimeUnit.MILLISECONDS.toNanos(50),
              TimeUnit.HOURS.toNanos(1));
      route.recordLatency(TimeUnit.MINUTES.toNanos(1));
      var request =
          CreateTransfersRequest.newBuilder()
              .addTransfers(io.mendlog.v1.Transfer.newBuilder().setAmount(5))
              .build();
      var call = new Call<>(route, LedgerServiceGrpc.getCreateTransfersMethod(), request, 1);
      route.loop.execute(() -> call.asWrite(() -> {}).start(route.link()));

      var original = slow.next();
      var copy = rival.next();
      (isRivalFaster ? copy : original).accept();

      assertEquals(5, await(call.answer).getFirstPosition());
      assertEquals((isRivalFaster ? rival : slow).address(), route.link().address);
      assertTrue(route.loop.submit(() -> !call.hasFailed()).get());
      route.close();
    }
  }
}
