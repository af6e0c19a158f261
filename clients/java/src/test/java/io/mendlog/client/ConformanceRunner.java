package io.mendlog.client;

import com.google.gson.Gson;
import com.google.gson.JsonElement;
import com.google.gson.JsonParser;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The Java client's runner for the shared list of cases. It reads one call from each line of its
 * input, and prints the answer. See clients/conformance/README.md.
 */
public final class ConformanceRunner {
  /** How the cases' fields differ from the records' components. */
  private static final Map<String, String> RENAMED =
      Map.of("debit_account", "debit", "credit_account", "credit");

  private static final Set<String> FLATTENED = Set.of("AccountState.account", "Position.totals");
  private static final Set<String> UNSIGNED =
      Set.of("id", "bank", "debit", "credit", "incarnation", "seal");

  private final Map<String, Client> clients = new HashMap<>();

  /**
   * The feed that {@code follow} opened, and the entries of its last page that are not yet taken.
   */
  private Feed followed;

  private final Deque<Entry> untaken = new ArrayDeque<>();
  private MendlogException.OutcomeUnknown unresolved;
  private Proposals proposals;

  private ConformanceRunner() {}

  /** Answers calls until the input ends. */
  public static void main(String[] arguments) throws Exception {
    var runner = new ConformanceRunner();
    var input = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
    for (String line = input.readLine(); line != null; line = input.readLine()) {
      var request = new Given(JsonParser.parseString(line));
      Object answer;
      try {
        answer =
            runner.call(
                request.get("client").text(), request.get("call").text(), request.get("with"));
      } catch (MendlogException error) {
        if (error instanceof MendlogException.OutcomeUnknown unknown) {
          runner.unresolved = unknown;
        }
        answer = describe(error);
      }
      System.out.writeBytes(
          (new Gson().toJson(plain(answer)) + "\n").getBytes(StandardCharsets.UTF_8));
      System.out.flush();
    }
  }

  /** Part of a call's arguments. */
  private record Given(JsonElement json) {
    Given get(String key) {
      return new Given(json.getAsJsonObject().get(key));
    }

    Optional<Given> find(String key) {
      return Optional.of(get(key)).filter(found -> found.json != null);
    }

    <T> List<T> map(Function<Given, T> convert) {
      return json.getAsJsonArray().asList().stream().map(Given::new).map(convert).toList();
    }

    String text() {
      return json.getAsString();
    }

    long number() {
      return Long.parseUnsignedLong(text());
    }

    long number(String key, long otherwise) {
      return find(key).map(Given::number).orElse(otherwise);
    }

    OptionalLong optional(String key) {
      return find(key).stream().mapToLong(Given::number).findAny();
    }

    int integer() {
      return Integer.parseUnsignedInt(text());
    }

    boolean flag(String key) {
      return find(key).map(found -> found.json.getAsBoolean()).orElse(false);
    }

    UUID id() {
      return UUID.fromString(text());
    }

    Instant time() {
      return Instant.ofEpochSecond(0, number());
    }

    <E extends Enum<E>> E constant(Class<E> type) {
      return Enum.valueOf(type, text().toUpperCase(Locale.ROOT));
    }

    /** Applies an option to {@code value}, if it is given. */
    <T> T apply(T value, String key, BiFunction<T, Given, T> option) {
      return find(key).map(found -> option.apply(value, found)).orElse(value);
    }
  }

  private Object call(String name, String call, Given with) throws InterruptedException {
    Client client = clients.get(name);
    switch (call) {
      case "connect" -> clients.put(name, connect(with));
      case "in_incarnation" -> clients.put(name, clients.get(name).inIncarnation(with.number()));
      case "close_all" -> {
        clients.values().forEach(Client::close);
        clients.clear();
        untaken.clear();
      }
      case "follow" -> followed = client.feed(feedQuery(with).follow());
      case "take" -> {
        while (untaken.size() < with.number()) {
          untaken.addAll(followed.next().orElseThrow().entries());
        }
        return Stream.generate(untaken::remove).limit(with.number()).toList();
      }
      case "verify" -> {
        var keys = ReceiptKeys.parse(with.get("keys").text());
        for (String proof : with.find("member_keys").map(it -> it.map(Given::text)).orElse(List.of())) {
          keys = keys.withMemberKey(proof);
        }
        if (with.find("payment").isPresent()) {
          return keys.verifyReceipt(with.get("receipt").text());
        }
        return with.find("receipt").isPresent()
            ? keys.verifyEntry(with.get("receipt").text())
            : keys.verifyConsistency(
                with.find("trusted").map(Given::text), with.get("proof").text());
      }
      case "feed" -> {
        return readFeed(client, with);
      }
      case "pay_concurrently" -> {
        return with.map(item -> pay(client, item)).stream()
            .map(ConformanceRunner::answerOf)
            .toList();
      }
      default -> {
        return Client.await(start(client, call, with));
      }
    }
    return Map.of();
  }

  private CompletableFuture<?> start(Client client, String call, Given with) {
    return switch (call) {
      case "pay" -> pay(client, with);
      case "post_listed" ->
          client.pay(Client.await(client.openHolds(Hold.Query.first(1).incoming())).get(0).post());
      case "why_not_open" ->
          client
              .whyNotOpen(transfer(client, with.get("closing")), with.get("position").number())
              .thenApply(why -> Map.of("why", why.map(ConformanceRunner::plain).orElse("none")));
      case "submit" -> client.submit(with.map(item -> transfer(client, item)));
      case "resolve" -> client.resolve(unresolved);
      case "create_accounts" -> client.createAccounts(with.map(ConformanceRunner::account));
      case "apply_controls" -> client.applyControls(with.map(ConformanceRunner::control));
      case "propose" ->
          with.find("accounts")
              .map(all -> client.proposeAccounts(all.map(ConformanceRunner::account)))
              .or(
                  () ->
                      with.find("controls")
                          .map(all -> client.proposeControls(all.map(ConformanceRunner::control))))
              .orElseGet(
                  () ->
                      client.proposeTransfers(
                          with.get("transfers").map(item -> transfer(client, item))));
      case "proposals" -> client.proposals().thenApply(found -> proposals = found);
      case "approve" -> client.approve(proposals.proposals().get(with.integer()));
      case "accounts" -> client.accounts(with.map(Given::number));
      case "list_accounts" -> client.listAccounts(accountsQuery(with));
      case "holds" -> client.holds(with.map(Given::number));
      case "open_holds" -> {
        var query = Hold.Query.first(with.get("limit").integer());
        query = with.apply(query, "bank", (it, bank) -> it.ofBank(bank.integer()));
        query =
            with.apply(
                query,
                "after",
                (it, last) -> it.after(Client.await(client.hold(last.number())).orElseThrow()));
        yield client.openHolds(with.flag("incoming") ? query.incoming() : query);
      }
      case "last_kept_position" -> client.lastKeptPosition(with.number());
      case "search_log" -> client.searchLog(searchQuery(with));
      case "position_at" -> client.positionAt(with.time());
      case "transfers" -> client.transfers(search(with));
      case "statement" -> client.statement(statementQuery(with));
      case "limits" ->
          bank(with).isEmpty()
              ? client.limits()
              : client.limits(bank(with).getAsInt()).thenApply(List::of);
      case "positions" ->
          bank(with).isEmpty() ? client.positions() : client.positions(bank(with).getAsInt());
      case "cycle" -> {
        long cycle = with.number("cycle", 0);
        yield bank(with).isEmpty()
            ? client.cycle(cycle)
            : client.cycle(cycle, bank(with).getAsInt());
      }
      case "returnable" -> client.returnable(with.number());
      case "returnable_by_id" ->
          client.returnable(
              sender(with.get("sender")), with.get("id").id(), with.get("date").time());
      case "returns" -> client.returns(with.number());
      case "signed_receipt" -> client.signedReceipt(receiptQuery(with));
      case "consistency_proof" ->
          client.consistencyProof(
              Optional.of(with).filter(it -> !it.json.isJsonNull()).map(Given::text));
      default -> throw new IllegalArgumentException("this runner has no call " + call);
    };
  }

  private static Client connect(Given with) {
    Function<String, Path> file = key -> Path.of(with.get(key).text());
    return Client.builder(with.get("addresses").map(Given::text))
        .tls(Tls.fromFiles(file.apply("ca"), file.apply("cert"), file.apply("key")))
        .deadline(Duration.ofMillis((long) (1000 * with.get("deadline").json.getAsDouble())))
        .inOrder()
        .build();
  }

  private static CompletableFuture<Receipt> pay(Client client, Given with) {
    return client.pay(transfer(client, with));
  }

  private static Object answerOf(CompletableFuture<?> call) {
    try {
      return Client.await(call);
    } catch (MendlogException error) {
      return describe(error);
    }
  }

  private static Object readFeed(Client client, Given with) {
    List<Entry> entries = new ArrayList<>();
    try (Feed feed = client.feed(feedQuery(with))) {
      feed.forEach(page -> entries.addAll(page.entries()));
      return Map.of(
          "entries",
          entries,
          "position",
          feed.cursor().position(),
          "incarnation",
          feed.cursor().incarnation());
    }
  }

  private static Transfer transfer(Client client, Given with) {
    Transfer made = bareTransfer(client, with);
    made =
        with.apply(
            made,
            "id",
            (it, id) ->
                with.find("created_at")
                    .map(date -> it.withId(id.id(), date.time()))
                    .orElse(it.withUndatedId(id.id())));
    made =
        with.apply(
            made,
            "named_by_date",
            (it, unused) -> it.withIdAndOriginalDate(it.id(), it.createdAt().orElseThrow()));
    made = with.apply(made, "reference", (it, reference) -> it.withReference(reference.text()));
    made = with.apply(made, "reason", (it, reason) -> it.withReason(reason.text()));
    made =
        with.apply(
            made,
            "attachment",
            (it, bytes) -> it.withAttachment(Base64.getDecoder().decode(bytes.text())));
    made = with.flag("up_to") ? made.asSweep() : made;
    made = with.flag("despite_freeze") ? made.evenIfFrozen() : made;
    return with.flag("linked") ? made.linkedToNext() : made;
  }

  private static Transfer bareTransfer(Client client, Given with) {
    if (with.find("void").isPresent()) {
      return transfer(client, with.get("void")).voidHold();
    }
    if (with.flag("note")) {
      return Transfer.note(with.get("debit").number(), with.get("credit").number(), new byte[0]);
    }
    long amount = with.get("amount").number();
    if (with.find("post").isPresent()) {
      return transfer(client, with.get("post")).post(amount);
    }
    if (with.find("return").isPresent()) {
      Returnable found = Client.await(client.returnable(with.get("return").number()));
      Returnable.Original real = found.original();
      long seal = with.number("seal", real.seal());
      long paid = with.number("original_amount", real.amount());
      var original =
          new Returnable.Original(real.id(), real.position(), real.time(), paid, seal);
      return new Returnable(
              original, found.debitAccount(), found.creditAccount(), found.remaining())
          .payBack(amount);
    }
    long debit = with.get("debit").number();
    long credit = with.get("credit").number();
    if (with.flag("funding")) {
      return Transfer.funding(debit, credit, amount);
    }
    if (with.flag("firm")) {
      Duration timeout = Duration.ofSeconds(with.get("hold_seconds").number());
      return Transfer.firmHold(debit, credit, amount, timeout);
    }
    return with.find("hold_seconds")
        .map(seconds -> Transfer.hold(debit, credit, amount, Duration.ofSeconds(seconds.number())))
        .orElse(Transfer.of(debit, credit, amount));
  }

  private static SearchPage.Query searchQuery(Given with) {
    SearchPage.Query query =
        SearchPage.Query.all()
            .account(with.number("account", 0))
            .reference(with.find("reference").map(Given::text).orElse(""))
            .referenceContains(with.find("reference_contains").map(Given::text).orElse(""))
            .amounts(with.number("min_amount", 0), with.number("max_amount", Long.MAX_VALUE))
            .limit((int) with.number("limit", 100))
            .after(new SearchPage(List.of(), with.number("after_position", 0), Long.MAX_VALUE, 0));
    return with.flag("accepted_only") ? query.acceptedOnly() : query;
  }

  private static OptionalInt bank(Given with) {
    var bank = with.find("bank").filter(it -> !it.json.isJsonNull());
    return bank.stream().mapToInt(Given::integer).findAny();
  }

  private static Account account(Given with) {
    return Account.of(with.get("id").number(), bank(with).getAsInt(), with.get("currency").text())
        .withOverdraftLimit(with.number("overdraft_limit", 0));
  }

  private static Control control(Given with) {
    long account = with.number("account", 0);
    return switch (with.get("kind").text()) {
      case "set_limit" ->
          new Control.SetLimit(
              bank(with), with.get("limit").constant(Limit.class), with.optional("value"));
      case "open" -> new Control.Open(with.get("incarnation").number());
      case "freeze_account" ->
          new Control.FreezeAccount(account, with.flag("debits"), with.flag("credits"));
      case "set_frozen" ->
          new Control.SetFrozen(
              account,
              with.find("debits").map(it -> it.json.getAsBoolean()),
              with.find("credits").map(it -> it.json.getAsBoolean()));
      case "close_account" -> new Control.CloseAccount(account);
      case "set_overdraft_limit" ->
          new Control.SetOverdraftLimit(account, with.get("overdraft_limit").number());
      case "set_bank_status" ->
          new Control.SetBankStatus(
              bank(with).getAsInt(), with.get("status").constant(BankStatus.class));
      case "set_receiving" ->
          new Control.SetReceiving(
              bank(with),
              with.find("firm_only").map(it -> it.json.getAsBoolean()),
              with.find("signed_off").map(it -> it.json.getAsBoolean()));
      case "set_net_debit_cap" ->
          new Control.SetNetDebitCap(
              bank(with).getAsInt(), with.get("currency").text(), with.optional("cap"));
      case "set_account_range" ->
          new Control.SetAccountRange(
              bank(with).getAsInt(), with.get("first").number(), with.get("last").number());
      case "require_approval" -> new Control.RequireApproval(with.flag("required"));
      case "withdraw_proposal" -> new Control.WithdrawProposal(with.get("position").number());
      case "set_access" ->
          new Control.SetHolderAccess(with.get("holder").text(), with.flag("allowed"));
      case "close_cycle" -> new Control.CloseCycle(with.number("cycle", 0));
      case "settle_cycle" ->
          new Control.SettleCycle(
              with.get("cycle").number(), bank(with), with.find("currency").map(Given::text));
      default -> throw new IllegalArgumentException("this runner has no control " + with);
    };
  }

  private static Sender sender(Given sender) {
    return switch (sender.text()) {
      case "own" -> Sender.OWN;
      case "operator" -> Sender.OPERATOR;
      default -> Sender.bank(sender.integer());
    };
  }

  private static ReceiptQuery receiptQuery(Given with) {
    Sender sender = with.find("sender").map(ConformanceRunner::sender).orElse(Sender.OWN);
    ReceiptQuery query =
        with.find("id")
            .map(id -> ReceiptQuery.transfer(sender, id.id()))
            .orElseGet(() -> ReceiptQuery.position(with.get("position").number()));
    return with.flag("with_request") ? query.withRequest() : query;
  }

  private static Search search(Given with) {
    Search search = Search.of(with.get("ids").map(Given::id));
    search = with.apply(search, "sender", (it, sender) -> it.sentBy(sender(sender)));
    search = with.apply(search, "since", (it, time) -> it.since(time.time()));
    return with.apply(search, "until", (it, time) -> it.until(time.time()));
  }

  private static Account.Query accountsQuery(Given with) {
    var query = Account.Query.first(with.get("limit").integer());
    query = with.apply(query, "after", (it, account) -> it.after(account.number()));
    return with.apply(query, "bank", (it, bank) -> it.ofBank(bank.integer()));
  }

  private static Statement.Query statementQuery(Given with) {
    var query = Statement.Query.of(with.get("account").number());
    query = with.apply(query, "before", (it, position) -> it.before(position.number()));
    query = with.apply(query, "since", (it, time) -> it.since(time.time()));
    query = with.apply(query, "until", (it, time) -> it.until(time.time()));
    return with.apply(query, "limit", (it, limit) -> it.limit(limit.integer()));
  }

  private static Feed.Query feedQuery(Given with) {
    var query =
        Feed.Query.after(new Feed.Cursor(with.number("after", 0), with.number("incarnation", 0)));
    query = with.apply(query, "since", (it, time) -> it.since(time.time()));
    query = with.apply(query, "until", (it, time) -> it.until(time.time()));
    query = with.apply(query, "through", (it, position) -> it.through(position.number()));
    return with.apply(query, "bank", (it, bank) -> it.ofBank(bank.integer()));
  }

  private static Object describe(MendlogException error) {
    if (error instanceof MendlogException.Refused refused) {
      return Map.of(
          "error",
          "refused",
          "outcome",
          refused.outcome(),
          "position",
          refused.receipt().position(),
          "hold_may_be_open",
          refused.holdMayBeOpen(),
          "why_not_open",
          refused.whyNotOpen().map(ConformanceRunner::plain).orElse(""));
    }
    String name = snakeCase(error.getClass().getSimpleName()).replace("outcome_", "");
    return Map.of("error", name, "message", error.getMessage());
  }

  /** Converts a value to maps, lists, numbers and strings, in the shape that the cases use. */
  private static Object plain(Object value) {
    if (value instanceof Optional<?> optional) {
      return optional.map(ConformanceRunner::plain).orElse(null);
    } else if (value instanceof OptionalInt optional) {
      return optional.isPresent() ? optional.getAsInt() : null;
    } else if (value instanceof OptionalLong optional) {
      return optional.isPresent() ? optional.getAsLong() : null;
    } else if (value instanceof com.google.protobuf.ByteString bytes) {
      return bytes.isEmpty() ? null : Base64.getEncoder().encodeToString(bytes.toByteArray());
    } else if (value instanceof Instant time) {
      return ChronoUnit.NANOS.between(Instant.EPOCH, time);
    } else if (value instanceof Enum<?> || value instanceof UUID) {
      return value.toString().toLowerCase(Locale.ROOT);
    } else if (value instanceof List<?> list) {
      return list.stream().map(ConformanceRunner::plain).toList();
    } else if (value instanceof Map<?, ?> map) {
      return map.entrySet().stream()
          .collect(Collectors.toMap(one -> plain(one.getKey()), one -> plain(one.getValue())));
    } else if (value instanceof Control.Other) {
      return Map.of("kind", "other");
    }
    return value instanceof Record record ? fields(record) : value;
  }

  private static Map<Object, Object> fields(Record record) {
    String type = record.getClass().getSimpleName();
    Map<Object, Object> fields = new LinkedHashMap<>();
    if (record instanceof Control) {
      fields.put("kind", snakeCase(type));
    }
    for (var component : record.getClass().getRecordComponents()) {
      Object value;
      try {
        value = plain(component.getAccessor().invoke(record));
      } catch (ReflectiveOperationException error) {
        throw new AssertionError(error);
      }
      String name =
          RENAMED.getOrDefault(snakeCase(component.getName()), snakeCase(component.getName()));
      if (FLATTENED.contains(type + "." + name)) {
        fields.putAll((Map<?, ?>) value);
      } else if (value instanceof Duration timeout) {
        fields.put(name + "_seconds", timeout.getSeconds());
      } else if (UNSIGNED.contains(name) && value instanceof Long number) {
        fields.put(name, new BigInteger(Long.toUnsignedString(number)));
      } else if (UNSIGNED.contains(name) && value instanceof Integer number) {
        fields.put(name, Integer.toUnsignedLong(number));
      } else {
        fields.put(name, value);
      }
    }
    return fields;
  }

  private static String snakeCase(String name) {
    return name.replaceAll("(?<=.)(?=[A-Z])", "_").toLowerCase(Locale.ROOT);
  }
}
