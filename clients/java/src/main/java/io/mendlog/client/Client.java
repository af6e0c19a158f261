package io.mendlog.client;

import com.google.protobuf.Message;
import io.grpc.ChannelCredentials;
import io.grpc.InsecureChannelCredentials;
import io.grpc.MethodDescriptor;
import io.mendlog.v1.ApproveRequest;
import io.mendlog.v1.GetAccountsRequest;
import io.mendlog.v1.GetConsistencyRequest;
import io.mendlog.v1.GetConsistencyResponse;
import io.mendlog.v1.GetCycleRequest;
import io.mendlog.v1.GetHoldsRequest;
import io.mendlog.v1.GetIncarnationRequest;
import io.mendlog.v1.GetLimitsRequest;
import io.mendlog.v1.GetLogPositionRequest;
import io.mendlog.v1.GetLogPositionResponse;
import io.mendlog.v1.GetPositionsRequest;
import io.mendlog.v1.GetReceiptResponse;
import io.mendlog.v1.GetReturnableRequest;
import io.mendlog.v1.LedgerServiceGrpc;
import io.mendlog.v1.ListProposalsRequest;
import io.mendlog.v1.ProposeRequest;
import java.net.URI;
import java.net.URISyntaxException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A client of one cluster. Make one, keep it, and share it between threads.
 *
 * <pre>{@code
 * try (Client client = Client.builder("ledger-0:7400", "ledger-1:7400", "ledger-2:7400").tls(tls).build()) {
 *   Transfer hold = Transfer.hold(1, 2, 2_500, Duration.ofMinutes(1)).withReference("Invoice 88");
 *   client.pay(hold)
 *       .thenCompose(held -> client.pay(hold.post(2_000)))
 *       .thenAccept(posted -> System.out.println("settled at " + posted.position()))
 *       .join();
 * }
 * }</pre>
 *
 * <p>It merges concurrent payments into requests, and keeps several requests in flight. After an
 * error or a timeout it switches to another replica, and sends each unanswered request again with
 * the same number, so that it runs only once.
 *
 * <p>No call blocks. Each future completes by the client's deadline, with a result or a {@link
 * MendlogException}. {@link #await} waits for one and throws that exception unwrapped. Cancelling a
 * write's future does not cancel the write.
 *
 * <p>Concurrent calls are not ordered. To make one payment follow another, wait for the first, or
 * pass both to {@link #submit}. Reads are linearizable: they reflect every write that was
 * acknowledged before they began.
 */
public final class Client implements AutoCloseable {
  private static final int RETURNS_PER_PAGE = 100;

  private final Route route;
  private final Map<Lane, Batcher> batchers;
  private final Executor callbacks;
  private final long deadline;
  private final OptionalLong incarnation;

  private Client(
      Route route,
      Map<Lane, Batcher> batchers,
      Executor callbacks,
      Duration deadline,
      OptionalLong incarnation) {
    this.incarnation = incarnation;
    this.route = route;
    this.batchers = batchers;
    this.callbacks = callbacks;
    this.deadline = positiveNanos(deadline, "the deadline");
  }

  /**
   * Starts to configure a client of the replicas at {@code addresses}, each a {@code host:port}.
   */
  public static Builder builder(String... addresses) {
    return builder(List.of(addresses));
  }

  /**
   * Starts to configure a client of the replicas at {@code addresses}, each a {@code host:port}.
   */
  public static Builder builder(List<String> addresses) {
    return new Builder(addresses);
  }

  /**
   * Waits for a call, like {@link CompletableFuture#join}, but throws its {@link MendlogException}
   * unwrapped.
   */
  public static <T> T await(CompletableFuture<T> call) {
    try {
      return call.join();
    } catch (CompletionException wrapped) {
      throw wrapped.getCause() instanceof MendlogException error ? error : wrapped;
    }
  }

  /**
   * A view of this client whose calls have a different deadline. They share everything else, so
   * closing one closes both.
   */
  public Client withDeadline(Duration deadline) {
    return new Client(route, batchers, callbacks, deadline, incarnation);
  }

  /**
   * A view of this client whose transfers name an incarnation, and so pass the fence of the restore
   * that began it.
   *
   * <p>After a restore, a transfer that may be older than it fails with {@code Precondition}, since
   * it may have been refused. Send it with this view once your records show that it was not.
   */
  public Client inIncarnation(long incarnation) {
    return new Client(
        route, batchers, callbacks, Duration.ofNanos(deadline), OptionalLong.of(incarnation));
  }

  /**
   * Makes one transfer. The future has its receipt if it was accepted, and otherwise fails as
   * {@link Receipt#orThrow} does.
   *
   * <p>If you have sent the same transfer with this ID before, even from another process, you get
   * its original outcome.
   */
  public CompletableFuture<Receipt> pay(Transfer transfer) {
    if (transfer.holdId().isEmpty()) {
      return deliver(() -> writeTransfers(List.of(transfer)), all -> all.get(0).orThrow());
    }
    long due = System.nanoTime() + deadline;
    return unwrapped(
        submit(List.of(transfer)).thenCompose(all -> explain(transfer, all.get(0), due)));
  }

  /** Like {@link Receipt#orThrow}, but first finds out why a hold is not open. */
  private CompletableFuture<Receipt> explain(Transfer closing, Receipt receipt, long due) {
    long left = due - System.nanoTime();
    boolean isPost = closing.kind() == Transfer.Kind.POST;
    if (receipt.outcome() != Outcome.HOLD_NOT_OPEN || left <= 0) {
      return CompletableFuture.completedFuture(receipt.orThrow(isPost));
    }
    // The refusal is final, so it is reported even if its cause cannot be read in time.
    return withDeadline(Duration.ofNanos(left))
        .whyNotOpen(closing, receipt.position())
        .handle(
            (why, error) -> {
              throw new MendlogException.Refused(
                  receipt, error == null ? why : Optional.empty(), isPost);
            });
  }

  /**
   * Finds out why the post or void at a position got {@link Outcome#HOLD_NOT_OPEN}. {@link #pay}
   * does this by itself. The answer is empty if the hold may be older than the ID window.
   */
  public CompletableFuture<Optional<Hold.NotOpen>> whyNotOpen(Transfer closing, long position) {
    return unwrapped(FirstIds.whyNotOpen(this, closing, position));
  }

  /**
   * Makes from 1 to 10,000 transfers, in order and at adjacent positions. Each is accepted or
   * refused independently, unless {@linkplain Transfer#linkedToNext linked}, so check each receipt.
   */
  public CompletableFuture<List<Receipt>> submit(List<Transfer> transfers) {
    return deliver(() -> writeTransfers(transfers), Function.identity());
  }

  /**
   * Opens from 1 to 10,000 accounts. A bank may open its own, with no overdraft, in a currency in
   * which it already has one.
   */
  public CompletableFuture<List<Receipt>> createAccounts(List<Account> accounts) {
    return deliver(() -> write(Wire.map(accounts, Wire::encode)), Function.identity());
  }

  /**
   * Applies from 1 to 10,000 controls, which take effect together. A bank may send only {@link
   * Control.SetReceiving}, and a {@link Control.SetLimit} of its own {@link Limit#RECONCILED}.
   */
  public CompletableFuture<List<Receipt>> applyControls(List<? extends Control> controls) {
    return deliver(() -> write(Wire.map(controls, Wire::encode)), Function.identity());
  }

  /**
   * Logs transfers that do not run until an operator with another name calls {@link #approve}. The
   * first receipt's position names the proposal. The certificate must have a name, as {@code
   * operator-alice} does.
   */
  public CompletableFuture<List<Receipt>> proposeTransfers(List<Transfer> transfers) {
    return propose(
        transfers.size(),
        request -> {
          Validation.check(transfers);
          request.addAllTransfers(Wire.map(transfers, Wire::encode));
        });
  }

  /** Like {@link #proposeTransfers}, for new accounts. */
  public CompletableFuture<List<Receipt>> proposeAccounts(List<Account> accounts) {
    return propose(
        accounts.size(), request -> request.addAllAccounts(Wire.map(accounts, Wire::encode)));
  }

  /** Like {@link #proposeTransfers}, for controls that the two-person rule covers. */
  public CompletableFuture<List<Receipt>> proposeControls(List<? extends Control> controls) {
    return propose(
        controls.size(), request -> request.addAllControls(Wire.map(controls, Wire::encode)));
  }

  private CompletableFuture<List<Receipt>> propose(
      int count, Consumer<ProposeRequest.Builder> addItems) {
    return deliver(
        () -> {
          var request = ProposeRequest.newBuilder();
          addItems.accept(request);
          return writeWhole(request.build(), count);
        },
        Function.identity());
  }

  /**
   * Runs another operator's proposal, and gives its items' receipts. As with {@link #submit}, a
   * transfer that has run before gets its first receipt. If the proposal has already been approved,
   * other items get {@link Outcome#PROPOSAL_NOT_OPEN}.
   */
  public CompletableFuture<List<Receipt>> approve(Proposals.Proposal proposal) {
    var request =
        ApproveRequest.newBuilder()
            .setPosition(proposal.position())
            .setTime(Wire.nanos(proposal.time()));
    return deliver(() -> writeWhole(request.build(), proposal.count()), Function.identity());
  }

  /** Reads the open proposals. Only operators and auditors may. */
  public CompletableFuture<Proposals> proposals() {
    return read(
        LedgerServiceGrpc.getListProposalsMethod(),
        ListProposalsRequest.getDefaultInstance(),
        1,
        Wire::decode);
  }

  /**
   * Finds out the outcome of a write by sending the identical request again. If it ran, you get its
   * original receipts. If not, it runs now. After another {@code OutcomeUnknown}, call this again.
   * A refusal does not fail the future, so check each receipt, or call {@link Receipt#orThrow}.
   *
   * <p>If a restore's fence stops the write, call this on a client from {@link #inIncarnation}.
   */
  public CompletableFuture<List<Receipt>> resolve(MendlogException.OutcomeUnknown unknown) {
    // The exception has no request if it was deserialized.
    Request request =
        Objects.requireNonNull(unknown.request, "send the transfers again with their IDs instead");
    if (incarnation.isPresent() && request.namesOtherThan(incarnation.getAsLong())) {
      // The request may have other callers' transfers, for which this one cannot vouch.
      var own = request.transfers().subList(unknown.offset, unknown.offset + unknown.count);
      var again = write(own).exceptionallyCompose(error -> stillUnknown(unknown, error));
      return deliver(() -> unwrapped(again), Function.identity());
    }
    var write = new Batcher.Write(unknown, deadline);
    route.loop.execute(() -> batcherOf(request.transfers()).resolve(write, request));
    return deliver(() -> write.receipts, Function.identity());
  }

  /** A new attempt that did not run says nothing of the first. */
  private static <T> CompletableFuture<T> stillUnknown(
      MendlogException.OutcomeUnknown first, Throwable error) {
    return CompletableFuture.failedFuture(
        error instanceof MendlogException.OutcomeUnknown
            ? error
            : new MendlogException.OutcomeUnknown(
                first.request, first.offset, first.count, error.getMessage()));
  }

  /** Reads one account. The result is empty if it does not exist. */
  public CompletableFuture<Optional<AccountState>> account(long id) {
    return accounts(List.of(id)).thenApply(found -> found.stream().findFirst());
  }

  /**
   * Reads from 1 to 10,000 accounts at one log position. Returns those that exist, in the order
   * requested.
   */
  public CompletableFuture<List<AccountState>> accounts(Collection<Long> ids) {
    var request = GetAccountsRequest.newBuilder().addAllIds(ids).build();
    return read(
        LedgerServiceGrpc.getGetAccountsMethod(),
        request,
        ids.size(),
        answer -> Wire.map(answer.getAccountsList(), Wire::decode));
  }

  /**
   * Reads a page of accounts, in the order in which they were opened. A page that is not full is
   * the last.
   */
  public CompletableFuture<List<AccountState>> listAccounts(Account.Query query) {
    return read(
        LedgerServiceGrpc.getListAccountsMethod(),
        query.request,
        query.request.getLimit(),
        answer -> Wire.map(answer.getAccountsList(), Wire::decode));
  }

  /** Reads the state of the hold that was placed at a position. See {@link #holds}. */
  public CompletableFuture<Optional<Hold>> hold(long position) {
    return holds(List.of(position)).thenApply(found -> found.stream().findFirst());
  }

  /**
   * Reads the states of from 1 to 1,000 holds, of any age, by the positions in their receipts or
   * entries. A position is left out unless it has an accepted hold that names an account of the
   * caller's.
   */
  public CompletableFuture<List<Hold>> holds(Collection<Long> positions) {
    var found = wholeHolds(List.copyOf(positions));
    return unwrapped(found.thenApply(holds -> Wire.map(holds, Wire::decode)));
  }

  /** Calls GetHolds. If its answer leaves attachments out, asks for each half by itself. */
  private CompletableFuture<List<io.mendlog.v1.Hold>> wholeHolds(List<Long> positions) {
    var found =
        read(
            LedgerServiceGrpc.getGetHoldsMethod(),
            GetHoldsRequest.newBuilder().addAllPositions(positions).build(),
            Config.ITEMS_PER_ENTRY * positions.size(),
            answer -> answer.getHoldsList());
    return found.thenCompose(
        holds -> {
          if (holds.stream().allMatch(it -> it.getClosedBy().getOmittedAttachment() == 0)) {
            return found;
          }
          int half = positions.size() / 2;
          return wholeHolds(positions.subList(0, half))
              .thenCombine(
                  wholeHolds(positions.subList(half, positions.size())),
                  (first, second) -> Stream.concat(first.stream(), second.stream()).toList());
        });
  }

  /**
   * Reads a page of the open holds that debit a bank's accounts, by deadline. A page that is not
   * full is the last.
   */
  public CompletableFuture<List<Hold>> openHolds(Hold.Query query) {
    var found =
        read(
            LedgerServiceGrpc.getListOpenHoldsMethod(),
            query.request,
            Config.ITEMS_PER_ENTRY * query.request.getLimit(),
            answer -> answer.getHoldsList());
    return unwrapped(found.thenApply(holds -> Wire.map(holds, Wire::decode)));
  }

  /** Reads one page of the transfers that match a query. A bank finds only those in its feed. */
  public CompletableFuture<SearchPage> searchLog(SearchPage.Query query) {
    return read(
        LedgerServiceGrpc.getSearchLogMethod(),
        query.request,
        Config.MAX_ITEMS,
        answer ->
            new SearchPage(
                Wire.map(answer.getEntriesList(), Wire::decode),
                answer.getThroughPosition(),
                answer.getLastPosition(),
                answer.getIncarnation()));
  }

  /**
   * Finds the position of the last entry that was logged at or before a time, or 0 if none was. It
   * fails with {@link MendlogException.Invalid} if entries can still get that time.
   */
  public CompletableFuture<Long> positionAt(Instant time) {
    return readPosition(
        time,
        answer -> {
          Validation.require(
              answer.getPositionAtTime() < answer.getPosition(),
              "that time has not come yet, or the replica runs 0.6.0 and cannot tell: nothing later"
                  + " has been logged, so entries can still get"
                  + " it");
          return answer.getPositionAtTime();
        });
  }

  /** Like {@link #positionAt}, but gives the end of the log for a time that has not come. */
  CompletableFuture<Long> positionSoFar(Instant time) {
    return readPosition(time, GetLogPositionResponse::getPositionAtTime);
  }

  private CompletableFuture<Long> readPosition(
      Instant time, Function<GetLogPositionResponse, Long> decode) {
    return read(
        LedgerServiceGrpc.getGetLogPositionMethod(),
        GetLogPositionRequest.newBuilder().setTime(Wire.nanos(time)).build(),
        Config.ITEMS_PER_ENTRY,
        decode);
  }

  /** Reads the ledger's incarnation, which is 0 until it is first restored or recovered. */
  public CompletableFuture<Long> incarnation() {
    return read(
        LedgerServiceGrpc.getGetIncarnationMethod(),
        GetIncarnationRequest.getDefaultInstance(),
        1,
        answer -> answer.getIncarnation());
  }

  /**
   * Finds the last position that the log is known to share with an earlier incarnation. After {@code
   * StaleCursor}, undo what you read after it, and resume from there. It is empty if the ledger does
   * not know that incarnation: read those entries again, and reconcile from the first that differs.
   */
  public CompletableFuture<OptionalLong> lastKeptPosition(long incarnation) {
    return read(
        LedgerServiceGrpc.getGetIncarnationMethod(),
        GetIncarnationRequest.newBuilder().setIncarnation(incarnation).build(),
        1,
        answer ->
            answer.hasLastKeptPosition()
                ? OptionalLong.of(answer.getLastKeptPosition())
                : OptionalLong.empty());
  }

  /** Looks up transfers by ID. */
  public CompletableFuture<Search.Found> transfers(Search search) {
    long due = System.nanoTime() + deadline;
    return deliver(
        () -> LookUp.run(route, search.request, call -> start(call, due - System.nanoTime())),
        Wire::decode);
  }

  /**
   * Reads a page of an account's history. It fails with {@code NotFound} if there is no such
   * account.
   */
  public CompletableFuture<Statement> statement(Statement.Query query) {
    int items = Config.ITEMS_PER_ENTRY * query.request.getLimit();
    return read(LedgerServiceGrpc.getGetStatementMethod(), query.request, items, Wire::decode);
  }

  /**
   * Reads the calling bank's limits. The operator gets the defaults, and then every bank that has a
   * limit of its own or an open hold.
   */
  public CompletableFuture<List<BankLimits>> limits() {
    return limits(GetLimitsRequest.getDefaultInstance());
  }

  /** Reads one bank's limits. Only the operator may name a bank other than itself. */
  public CompletableFuture<BankLimits> limits(int bank) {
    return limits(GetLimitsRequest.newBuilder().setBank(bank).build())
        .thenApply(banks -> banks.get(0));
  }

  private CompletableFuture<List<BankLimits>> limits(GetLimitsRequest request) {
    return read(
        LedgerServiceGrpc.getGetLimitsMethod(),
        request,
        1,
        answer -> Wire.map(answer.getBanksList(), Wire::decode));
  }

  /** Reads the calling bank's position in each currency. The operator gets every bank's. */
  public CompletableFuture<Positions> positions() {
    return read(
        LedgerServiceGrpc.getGetPositionsMethod(),
        GetPositionsRequest.getDefaultInstance(),
        1,
        Wire::decode);
  }

  /**
   * Reads one bank's position in each currency. Only the operator may name a bank other than
   * itself.
   */
  public CompletableFuture<Positions> positions(int bank) {
    var request = GetPositionsRequest.newBuilder().setBank(bank).build();
    return read(LedgerServiceGrpc.getGetPositionsMethod(), request, 1, Wire::decode);
  }

  /**
   * Reads a closed settlement cycle, with the calling bank's totals, or every bank's for the
   * operator. It fails with {@code NotFound} if the cycle has not been closed.
   *
   * @param cycle the cycle's number, or 0 for the last one that was closed
   */
  public CompletableFuture<Cycle> cycle(long cycle) {
    return read(
        LedgerServiceGrpc.getGetCycleMethod(),
        GetCycleRequest.newBuilder().setCycle(cycle).build(),
        1,
        Wire::decode);
  }

  /**
   * Like {@link #cycle(long)}, with one bank's totals. Only the operator may name a bank other than
   * itself.
   */
  public CompletableFuture<Cycle> cycle(long cycle, int bank) {
    var request = GetCycleRequest.newBuilder().setCycle(cycle).setBank(bank).build();
    return read(LedgerServiceGrpc.getGetCycleMethod(), request, 1, Wire::decode);
  }

  /**
   * Reads what is needed to return a payment. It fails with {@code NotFound} unless the entry at
   * {@code paymentPosition} is an accepted immediate transfer, a post or a posted hold that names
   * an account of the caller's.
   */
  public CompletableFuture<Returnable> returnable(long paymentPosition) {
    var request = GetReturnableRequest.newBuilder().setPaymentPosition(paymentPosition).build();
    return read(
        LedgerServiceGrpc.getGetReturnableMethod(), request, Config.ITEMS_PER_ENTRY, Wire::decode);
  }

  /**
   * Like {@link #returnable(long)}, for the payment of any age that {@code sender} made under
   * {@code id}. For a payment in two steps, give the hold's sender and ID.
   *
   * @param date when it was made, to within a day, which says where to search the archive if the
   *     ledger has forgotten the ID
   */
  public CompletableFuture<Returnable> returnable(Sender sender, UUID id, Instant date) {
    return unwrapped(FirstIds.positionOf(this, sender, id, date).thenCompose(this::returnable));
  }

  /**
   * Reads the accepted returns of the payment at a position, oldest first. It fails as {@link
   * #returnable(long)} does. None is found if the first was logged below level 4.
   */
  public CompletableFuture<List<Entry>> returns(long paymentPosition) {
    return unwrapped(returnsAfter(paymentPosition, 0, new ArrayList<>()));
  }

  private CompletableFuture<List<Entry>> returnsAfter(long payment, long sum, List<Entry> found) {
    var request =
        GetReturnableRequest.newBuilder()
            .setPaymentPosition(payment)
            .setListReturns(RETURNS_PER_PAGE)
            .setAfterReturned(sum);
    return read(
            LedgerServiceGrpc.getGetReturnableMethod(),
            request.build(),
            Config.ITEMS_PER_ENTRY * RETURNS_PER_PAGE,
            answer -> Wire.map(answer.getReturnsList(), Wire::decode))
        .thenCompose(
            page -> {
              found.addAll(page);
              long more = page.stream().mapToLong(it -> it.transfer().orElseThrow().amount()).sum();
              return page.size() < RETURNS_PER_PAGE
                  ? CompletableFuture.completedFuture(List.copyOf(found))
                  : returnsAfter(payment, sum + more, found);
            });
  }

  /**
   * Fetches an entry's receipt, as text. Pass it to {@link ReceiptKeys#verifyReceipt} before you
   * rely on it. For a new entry, this waits about a second for the replicas to sign.
   */
  public CompletableFuture<String> signedReceipt(ReceiptQuery query) {
    var call = new Call<>(route, LedgerServiceGrpc.getGetReceiptMethod(), query.request, 1);
    return read(call.asProof(), GetReceiptResponse::getReceipt);
  }

  /**
   * Fetches a recent checkpoint, with the proof that it extends {@code trusted}, as text. Pass both
   * to {@link ReceiptKeys#verifyConsistency}.
   */
  public CompletableFuture<String> consistencyProof(Optional<String> trusted) {
    var request = GetConsistencyRequest.newBuilder();
    try {
      trusted.ifPresent(text -> request.setOldSize(SignedNote.parse(text).tree().size()));
    } catch (MendlogException.NotVerified malformed) {
      return CompletableFuture.failedFuture(new MendlogException.Invalid(malformed.getMessage()));
    }
    var call = new Call<>(route, LedgerServiceGrpc.getGetConsistencyMethod(), request.build(), 1);
    return read(call.asProof(), GetConsistencyResponse::getProof);
  }

  /** Opens a feed of the log's entries. It connects when it is first read. */
  public Feed feed(Feed.Query query) {
    return new Feed(route, deadline, query);
  }

  /**
   * Waits for the writes in progress to end, which they do by their deadlines, and then closes the
   * connections. Unfinished reads, open feeds and later calls fail with {@code Unavailable}.
   */
  @Override
  public void close() {
    CompletableFuture.supplyAsync(this::drain, route.loop).thenCompose(Function.identity()).join();
    route.close();
  }

  private CompletableFuture<Void> drain() {
    return CompletableFuture.allOf(
        batchers.values().stream().map(Batcher::drain).toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<List<Receipt>> writeTransfers(List<Transfer> transfers) {
    List<Transfer> copy = List.copyOf(transfers);
    Validation.check(copy);
    return write(Wire.map(copy, Wire::encode));
  }

  private CompletableFuture<List<Receipt>> write(List<? extends Message> items) {
    Validation.checkCount(items.size());
    var write = new Batcher.Write(items, deadline, incarnation);
    Batcher chosen = batcherOf(items);
    route.loop.execute(() -> chosen.submit(write));
    return write.receipts;
  }

  private Batcher batcherOf(List<? extends Message> items) {
    return batchers.get(Lane.of(items));
  }

  private CompletableFuture<List<Receipt>> writeWhole(Message request, int count) {
    Validation.checkCount(count);
    var write = new Batcher.Write(List.of(request), count, deadline);
    route.loop.execute(() -> batchers.get(Lane.PLAIN).submit(write));
    return write.receipts;
  }

  private <Q, A, T> CompletableFuture<T> read(
      MethodDescriptor<Q, A> method, Q request, int items, Function<A, T> decode) {
    return read(new Call<>(route, method, request, items), decode);
  }

  private <A, T> CompletableFuture<T> read(Call<?, A> call, Function<A, T> decode) {
    start(call, deadline);
    return deliver(() -> call.answer, decode);
  }

  /** Starts a read, which fails unless it is answered within some nanoseconds. */
  private void start(Call<?, ?> call, long timeLeft) {
    route.loop.execute(
        () -> {
          ScheduledFuture<?> timer =
              route.after(
                  timeLeft,
                  () ->
                      call.answer.completeExceptionally(
                          new MendlogException.Unavailable(call.cause())));
          call.answer.whenComplete((ignored, error) -> timer.cancel(false));
          call.start(route.link());
        });
  }

  /**
   * Starts a call, and returns a future that is completed on the callback executor. The
   * application's code must never run on the client's thread, where it could delay every other
   * call.
   */
  private <A, T> CompletableFuture<T> deliver(
      Supplier<CompletableFuture<A>> start, Function<A, T> convert) {
    var result = new CompletableFuture<T>();
    try {
      start
          .get()
          .whenComplete(
              (answer, error) -> dispatch(() -> complete(result, answer, error, convert)));
    } catch (MendlogException.Invalid invalid) {
      result.completeExceptionally(invalid);
    }
    return result;
  }

  /** Makes a chain of calls fail as one call does, without a {@link CompletionException}. */
  private static <T> CompletableFuture<T> unwrapped(CompletableFuture<T> chain) {
    var result = new CompletableFuture<T>();
    chain.whenComplete(
        (answer, error) -> {
          Throwable cause = error instanceof CompletionException ? error.getCause() : error;
          complete(result, answer, cause, Function.identity());
        });
    return result;
  }

  private void dispatch(Runnable completion) {
    try {
      callbacks.execute(completion);
    } catch (RejectedExecutionException full) {
      // The caller must still learn the outcome.
      Builder.DEFAULT_CALLBACKS.execute(completion);
    }
  }

  private static <A, T> void complete(
      CompletableFuture<T> result, A answer, Throwable error, Function<A, T> convert) {
    if (error != null) {
      result.completeExceptionally(error);
      return;
    }
    try {
      result.complete(convert.apply(answer));
    } catch (RuntimeException failure) {
      result.completeExceptionally(failure);
    }
  }

  private static long positiveNanos(Duration time, String name) {
    Validation.require(time.compareTo(Duration.ZERO) > 0, name + " must be positive");
    return (time.compareTo(Config.MAX_DEADLINE) > 0 ? Config.MAX_DEADLINE : time).toNanos();
  }

  /**
   * The settings of a {@link Client}. The defaults suit a bank that sends payments as they arrive.
   */
  public static final class Builder {
    /**
     * A fork-join pool adds a thread when a callback waits for another call, so that cannot
     * deadlock.
     */
    private static final Executor DEFAULT_CALLBACKS =
        new ForkJoinPool(
            Math.max(2, Runtime.getRuntime().availableProcessors()),
            ForkJoinPool.defaultForkJoinWorkerThreadFactory,
            null,
            true);

    private static final Pattern ADDRESS =
        Pattern.compile("([\\w.-]+|\\[[\\p{XDigit}:.]+]):(?<port>[1-9]\\d{0,4})");
    private static final int MAX_PORT = 65_535;

    private final List<String> addresses;
    private ChannelCredentials credentials = InsecureChannelCredentials.create();
    private Duration deadline = Duration.ofSeconds(10);
    private Duration attemptTimeout = Duration.ofMillis(200);
    private Duration returnAfter = Duration.ofSeconds(30);
    private int maxInFlight = 16;
    private int maxQueued = 500_000;
    private boolean inOrder;
    private Executor callbacks = DEFAULT_CALLBACKS;

    private Builder(List<String> addresses) {
      this.addresses = List.copyOf(addresses);
    }

    /**
     * Uses mutual TLS. The default is plain text, for replicas that were started with {@code
     * --insecure}.
     */
    public Builder tls(Tls tls) {
      credentials = tls.credentials;
      return this;
    }

    /** How long a call may take, with all its retries. The default is 10 s. */
    public Builder deadline(Duration deadline) {
      this.deadline = deadline;
      return this;
    }

    /**
     * How long to wait for a silent replica before trying another. The client extends this for
     * large requests, when answers are usually slow, and for writes at a replica whose status shows
     * that it is healthy. The default is 200 ms.
     */
    public Builder attemptTimeout(Duration attemptTimeout) {
      this.attemptTimeout = attemptTimeout;
      return this;
    }

    /**
     * Roughly how long the client's first replica must be healthy before the client returns to it.
     * The default is 30 s.
     */
    public Builder returnAfter(Duration returnAfter) {
      this.returnAfter = returnAfter;
      return this;
    }

    /**
     * The most writes that may be unanswered at once. Later payments wait, and are merged
     * meanwhile. The default is 16.
     */
    public Builder maxInFlight(int requests) {
      maxInFlight = requests;
      return this;
    }

    /**
     * The most transfers that may wait to be sent, which bounds the client's memory. Further
     * payments fail at once with {@code Unavailable}. The default is 500,000.
     */
    public Builder maxQueued(int transfers) {
      maxQueued = transfers;
      return this;
    }

    /**
     * Tries the replicas in the order given, for example the nearest first. By default each client
     * shuffles them, which spreads clients over the cluster.
     */
    public Builder inOrder() {
      inOrder = true;
      return this;
    }

    /**
     * Where futures are completed, and so where their callbacks run. It must not run a task on the
     * calling thread, or block. The default is a shared pool with a thread for each processor.
     */
    public Builder callbackExecutor(Executor executor) {
      callbacks = Objects.requireNonNull(executor);
      return this;
    }

    /**
     * Makes the client. It connects on first use.
     *
     * @throws MendlogException.Invalid if an address or a setting is malformed
     */
    public Client build() {
      Validation.require(
          !addresses.isEmpty(), "a client needs the address of at least one replica");
      addresses.forEach(
          address ->
              Validation.require(isAddress(address), "\"" + address + "\" is not a host:port"));
      Validation.require(
          maxInFlight >= 1 && maxQueued >= 1, "maxInFlight and maxQueued must be at least 1");
      positiveNanos(deadline, "the deadline");
      List<String> order = new ArrayList<>(addresses);
      if (!inOrder) {
        Collections.shuffle(order);
      }
      long timeout = positiveNanos(attemptTimeout, "attemptTimeout");
      var route =
          new Route(
              List.copyOf(order), credentials, timeout, positiveNanos(returnAfter, "returnAfter"));
      var batchers = Batcher.perLane(route, maxInFlight, maxQueued);
      return new Client(route, batchers, callbacks, deadline, OptionalLong.empty());
    }

    private static boolean isAddress(String address) {
      var parts = ADDRESS.matcher(address);
      if (!parts.matches() || Integer.parseInt(parts.group("port")) > MAX_PORT) {
        return false;
      }
      // gRPC makes this check too, but only when it first dials the address, during a failover.
      try {
        return new URI("//" + address).getHost() != null;
      } catch (URISyntaxException malformed) {
        return false;
      }
    }
  }
}
