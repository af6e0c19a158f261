package io.mendlog.client;

import io.grpc.ChannelCredentials;
import io.grpc.ConnectivityState;
import io.grpc.Grpc;
import io.grpc.ManagedChannel;
import io.grpc.ManagedChannelBuilder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * Chooses the replica that a client uses, and keeps its connections. All of a client's calls and
 * feeds share it.
 *
 * <p>Any replica accepts any call, so a client stays with one until an error or a timeout, and then
 * tries the next. A needless switch is safe, because a write that is sent twice runs once.
 * Connections are kept after a switch, so that a struggling cluster is not also flooded with new
 * ones.
 */
final class Route {
  /** How long the client's thread outlives its last task. */
  private static final long THREAD_IDLE_SECONDS = 1;

  /**
   * The client's one thread. The state of every {@link Call}, and of the {@link Batcher}, is
   * confined to it.
   */
  final ScheduledThreadPoolExecutor loop;

  final List<String> addresses;
  final long attemptTimeout;

  /**
   * A builder of channels for each address. Making one sets up TLS, which is slow. On the client's
   * thread that would delay every call's deadline, so they are all made in advance.
   */
  private final Map<String, ManagedChannelBuilder<?>> builders = new HashMap<>();

  private final long returnCheckInterval;
  private final Map<String, Connection> connections = new HashMap<>();
  private final HedgeBudget hedges;
  private Link link;
  private int current;
  private boolean isReturning;
  private volatile boolean isClosed;

  /** A moving average of how long answers take. */
  private volatile long latency;

  private record Connection(ManagedChannel channel, long dialedAt) {}

  Route(
      List<String> addresses,
      ChannelCredentials credentials,
      long attemptTimeout,
      long returnAfter) {
    this(addresses, address -> newBuilder(address, credentials), attemptTimeout, returnAfter);
  }

  Route(
      List<String> addresses,
      Function<String, ManagedChannelBuilder<?>> newBuilder,
      long attemptTimeout,
      long returnAfter) {
    this.addresses = addresses;
    addresses.forEach(address -> builders.computeIfAbsent(address, newBuilder));
    this.attemptTimeout = attemptTimeout;
    hedges = new HedgeBudget(attemptTimeout, addresses.size() - 1);
    returnCheckInterval = returnAfter / Config.RETURN_CHECKS;
    loop =
        new ScheduledThreadPoolExecutor(
            1,
            task -> {
              var thread = new Thread(task, "mendlog-client");
              thread.setDaemon(true);
              return thread;
            });
    // This kind of executor has no maximum by default. A task that arrives as the idle thread ends
    // could then start two threads.
    loop.setMaximumPoolSize(1);
    loop.setRemoveOnCancelPolicy(true);
    // The thread ends by itself, so the executor is never shut down, and a late callback is never
    // rejected.
    loop.setKeepAliveTime(THREAD_IDLE_SECONDS, TimeUnit.SECONDS);
    loop.allowCoreThreadTimeOut(true);
    link = linkTo(0);
  }

  ScheduledFuture<?> after(long nanos, Runnable task) {
    return loop.schedule(task, nanos, TimeUnit.NANOSECONDS);
  }

  synchronized Link link() {
    return link;
  }

  long latency() {
    return latency;
  }

  /** Only the client's thread calls this. */
  void recordLatency(long nanos) {
    latency += (nanos - latency) / 8;
  }

  /**
   * Switches to the next replica. Many calls may see one link fail, and only the first causes a
   * switch.
   */
  synchronized void leave(Link failed) {
    if (link != failed || isClosed) {
      return;
    }
    int next = (current + 1) % addresses.size();
    moveTo(next, linkTo(next));
  }

  /** A link to the replica after {@code slow}, if that is in use and is not the only one. */
  synchronized Optional<Link> linkAfter(Link slow) {
    if (link != slow || isClosed || addresses.size() == 1) {
      return Optional.empty();
    }
    return Optional.of(linkTo((current + 1) % addresses.size()));
  }

  /** A link to another replica, if {@code slow} is in use and the budget allows a hedge. */
  synchronized Optional<Link> chooseRival(Link slow) {
    if (link != slow || isClosed) {
      return Optional.empty();
    }
    return hedges.take(System.nanoTime()).stream()
        .mapToObj(places -> linkTo((current + places) % addresses.size()))
        .findFirst();
  }

  /** Switches to a rival that has won a hedge. */
  synchronized void prefer(Link rival, Link slow) {
    if (link == slow && !isClosed) {
      hedges.reward();
      moveTo(addresses.indexOf(rival.address), rival);
    }
  }

  private void moveTo(int index, Link next) {
    current = index;
    link = next;
    if (!isReturning) {
      isReturning = true;
      checkFirst(0);
    }
  }

  /**
   * Returns to the first replica once it has been healthy for a while, so that load evens out after
   * a restart.
   */
  private synchronized void checkFirst(int passed) {
    if (current == 0 || isClosed) {
      isReturning = false;
    } else if (passed == Config.RETURN_CHECKS) {
      isReturning = false;
      current = 0;
      link = linkTo(0);
    } else {
      after(returnCheckInterval, () -> probeFirst(passed));
    }
  }

  private synchronized void probeFirst(int passed) {
    if (!isClosed) {
      linkTo(0)
          .probe(Config.MAX_ATTEMPT_TIMEOUT)
          .whenCompleteAsync((ignored, error) -> checkFirst(error == null ? passed + 1 : 0), loop);
    }
  }

  private Link linkTo(int index) {
    String address = addresses.get(index);
    long now = System.nanoTime();
    Connection kept = connections.get(address);
    // Replace a failed channel, because gRPC would wait for up to two minutes before it dialed
    // again.
    boolean hasFailed =
        kept != null && kept.channel.getState(false) == ConnectivityState.TRANSIENT_FAILURE;
    if (hasFailed && now - kept.dialedAt >= Config.REDIAL_GAP) {
      kept.channel.shutdownNow();
      connections.remove(address);
    }
    return new Link(
        address,
        connections.computeIfAbsent(address, ignored -> new Connection(dial(address), now))
            .channel);
  }

  private ManagedChannel dial(String address) {
    return builders.get(address).build();
  }

  static ManagedChannelBuilder<?> newBuilder(String address, ChannelCredentials credentials) {
    return Grpc.newChannelBuilder(
            "dns:///" + address.replace("[", "%5B").replace("]", "%5D"), credentials)
        .directExecutor()
        .disableRetry()
        .disableServiceConfigLookUp()
        .keepAliveTime(Config.PING_INTERVAL, TimeUnit.NANOSECONDS)
        .keepAliveTimeout(Config.PING_INTERVAL, TimeUnit.NANOSECONDS)
        .maxInboundMessageSize(Config.MAX_ANSWER_BYTES);
  }

  boolean isClosed() {
    return isClosed;
  }

  /** Closes the connections, which fails every open call. */
  synchronized void close() {
    isClosed = true;
    connections.values().forEach(connection -> connection.channel.shutdownNow());
  }
}
