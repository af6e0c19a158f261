package io.mendlog.client;

import io.mendlog.v1.GetCycleResponse;
import io.mendlog.v1.GetPositionsResponse;
import io.mendlog.v1.GetReturnableResponse;
import io.mendlog.v1.GetStatementResponse;
import io.mendlog.v1.GetTransfersResponse;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Converts between this package's values and the API's messages. Enum constants are matched by
 * name.
 */
final class Wire {
  static final UUID NIL = new UUID(0, 0);

  private static final long NANOS_PER_SECOND = 1_000_000_000;
  private static final Instant LATEST = Instant.ofEpochSecond(0, Long.MAX_VALUE);

  private static final Names<Outcome, io.mendlog.v1.Outcome> OUTCOMES =
      new Names<>(Outcome.UNRECOGNIZED, io.mendlog.v1.Outcome.class, "OUTCOME_");
  private static final Names<Transfer.Kind, io.mendlog.v1.TransferKind> KINDS =
      new Names<>(Transfer.Kind.UNRECOGNIZED, io.mendlog.v1.TransferKind.class, "TRANSFER_KIND_");
  private static final Names<Limit, io.mendlog.v1.Limit> LIMITS =
      new Names<>(Limit.UNRECOGNIZED, io.mendlog.v1.Limit.class, "LIMIT_");
  private static final Names<BankStatus, io.mendlog.v1.BankStatus> STATUSES =
      new Names<>(BankStatus.UNRECOGNIZED, io.mendlog.v1.BankStatus.class, "BANK_STATUS_");
  private static final Names<Hold.State, io.mendlog.v1.HoldState> HOLD_STATES =
      new Names<>(Hold.State.UNRECOGNIZED, io.mendlog.v1.HoldState.class, "HOLD_STATE_");

  private Wire() {}

  /** The pairs of constants of one of this package's enums and of the API's. */
  private static final class Names<E extends Enum<E>, W extends Enum<W>> {
    private final Map<E, W> encoded = new HashMap<>();
    private final Map<W, E> decoded = new HashMap<>();
    private final E unrecognized;

    Names(E unrecognized, Class<W> wire, String prefix) {
      this.unrecognized = unrecognized;
      for (E value : unrecognized.getDeclaringClass().getEnumConstants()) {
        if (value != unrecognized) {
          W match = Enum.valueOf(wire, prefix + value.name());
          encoded.put(value, match);
          decoded.put(match, value);
        }
      }
    }

    W encode(E value) {
      Validation.require(value != unrecognized, "UNRECOGNIZED cannot be sent");
      return encoded.get(value);
    }

    E decode(W wire) {
      return decoded.getOrDefault(wire, unrecognized);
    }
  }

  /**
   * Nanoseconds since 1970, clamped to the years 1970 to 2262 so that {@link Instant#MAX} can be
   * used as a bound.
   */
  static long nanos(Instant time) {
    if (time.isAfter(LATEST)) {
      return Long.MAX_VALUE;
    }
    return time.isBefore(Instant.EPOCH)
        ? 0
        : time.getEpochSecond() * NANOS_PER_SECOND + time.getNano();
  }

  static Instant time(long nanos) {
    return Instant.ofEpochSecond(
        Long.divideUnsigned(nanos, NANOS_PER_SECOND),
        Long.remainderUnsigned(nanos, NANOS_PER_SECOND));
  }

  static <A, B> List<B> map(List<A> items, Function<A, B> convert) {
    return items.stream().map(convert).toList();
  }

  private static Optional<Instant> optionalTime(long nanos) {
    return when(nanos != 0, () -> time(nanos));
  }

  private static <T> Optional<T> when(boolean isPresent, Supplier<T> value) {
    return isPresent ? Optional.of(value.get()) : Optional.empty();
  }

  private static OptionalInt optional(boolean isPresent, int value) {
    return isPresent ? OptionalInt.of(value) : OptionalInt.empty();
  }

  private static OptionalLong optional(boolean isPresent, long value) {
    return isPresent ? OptionalLong.of(value) : OptionalLong.empty();
  }

  /** The value of a request's {@code sender_bank} field. */
  static OptionalInt senderBank(Sender sender) {
    return sender instanceof Sender.Bank bank
        ? OptionalInt.of(bank.number())
        : optional(sender instanceof Sender.Operator, 0);
  }

  static io.mendlog.v1.Account encode(Account account) {
    return io.mendlog.v1.Account.newBuilder()
        .setId(account.id())
        .setBank(account.bank())
        .setCurrency(account.currency())
        .setOverdraftLimit(account.overdraftLimit())
        .build();
  }

  static io.mendlog.v1.Transfer encode(Transfer transfer) {
    var wire =
        io.mendlog.v1.Transfer.newBuilder()
            .setId(transfer.id().toString())
            .setKind(KINDS.encode(transfer.kind()))
            .setDebitAccount(transfer.debitAccount())
            .setCreditAccount(transfer.creditAccount())
            .setAmount(transfer.amount())
            .setLinked(transfer.linked())
            .setFirm(transfer.firm())
            .setFunding(transfer.funding())
            .setUpTo(transfer.upTo())
            .setDespiteFreeze(transfer.despiteFreeze())
            .setNamedByDate(transfer.namedByDate())
            .setAttachment(transfer.attachment())
            .setReference(transfer.reference())
            .setReason(transfer.reason());
    transfer.holdId().ifPresent(id -> wire.setHoldId(id.toString()));
    transfer.timeout().ifPresent(timeout -> wire.setTimeoutSeconds((int) timeout.getSeconds()));
    transfer.createdAt().ifPresent(time -> wire.setCreatedAt(nanos(time)));
    transfer
        .original()
        .ifPresent(
            original ->
                wire.getOriginalBuilder()
                    .setId(original.id().toString())
                    .setPosition(original.position())
                    .setTime(nanos(original.time()))
                    .setAmount(original.amount())
                    .setSeal(original.seal()));
    return wire.build();
  }

  static io.mendlog.v1.Control encode(Control control) {
    var wire = io.mendlog.v1.Control.newBuilder();
    if (control instanceof Control.FreezeAccount freeze) {
      wire.getFreezeAccountBuilder()
          .setAccount(freeze.account())
          .setDebits(freeze.debits())
          .setCredits(freeze.credits());
    } else if (control instanceof Control.SetFrozen set) {
      var builder = wire.getSetFrozenBuilder().setAccount(set.account());
      set.debits().ifPresent(builder::setDebits);
      set.credits().ifPresent(builder::setCredits);
    } else if (control instanceof Control.CloseAccount close) {
      wire.getCloseAccountBuilder().setAccount(close.account());
    } else if (control instanceof Control.SetOverdraftLimit set) {
      wire.getSetOverdraftLimitBuilder()
          .setAccount(set.account())
          .setOverdraftLimit(set.overdraftLimit());
    } else if (control instanceof Control.SetBankStatus set) {
      wire.getSetBankStatusBuilder().setBank(set.bank()).setStatus(STATUSES.encode(set.status()));
    } else if (control instanceof Control.SetReceiving set) {
      var builder = wire.getSetReceivingBuilder();
      set.bank().ifPresent(builder::setBank);
      set.firmOnly().ifPresent(builder::setFirmOnly);
      set.signedOff().ifPresent(builder::setSignedOff);
    } else if (control instanceof Control.SetNetDebitCap set) {
      // The API's field is unsigned, so a negative cap would become one that no bank could reach.
      Validation.require(set.cap().orElse(0) >= 0, "a net debit cap cannot be negative");
      var builder = wire.getSetNetDebitCapBuilder().setBank(set.bank()).setCurrency(set.currency());
      set.cap().ifPresent(builder::setCap);
    } else if (control instanceof Control.SetAccountRange set) {
      wire.getSetAccountRangeBuilder()
          .setBank(set.bank())
          .setFirst(set.first())
          .setLast(set.last());
    } else if (control instanceof Control.CloseCycle close) {
      wire.getCloseCycleBuilder().setCycle(close.cycle());
    } else if (control instanceof Control.SettleCycle settle) {
      var builder = wire.getSettleCycleBuilder().setCycle(settle.cycle());
      settle.bank().ifPresent(builder::setBank);
      settle.currency().ifPresent(builder::setCurrency);
    } else if (control instanceof Control.SetLimit set) {
      Validation.require(set.value().orElse(0) >= 0, "a limit cannot be negative");
      var builder = wire.getSetLimitBuilder().setLimit(LIMITS.encode(set.limit()));
      set.bank().ifPresent(builder::setBank);
      set.value().ifPresent(builder::setValue);
    } else if (control instanceof Control.SetBankAccess set) {
      wire.getSetAccessBuilder().setBank(set.bank()).setAllowed(set.allowed());
    } else if (control instanceof Control.SetCertificateAccess set) {
      wire.getSetAccessBuilder().setCertificateSerial(set.serial()).setAllowed(set.allowed());
    } else if (control instanceof Control.SetHolderAccess set) {
      wire.getSetAccessBuilder().setHolder(set.holder()).setAllowed(set.allowed());
    } else if (control instanceof Control.RequireApproval rule) {
      wire.getRequireApprovalBuilder().setRequired(rule.required());
    } else if (control instanceof Control.WithdrawProposal withdraw) {
      wire.getWithdrawProposalBuilder().setPosition(withdraw.position());
    } else if (control instanceof Control.Open open) {
      wire.getOpenBuilder().setIncarnation(open.incarnation());
    } else if (control instanceof Control.AcceptArchiveLoss accept) {
      wire.getAcceptArchiveLossBuilder().setEpochs(accept.epochs());
    } else {
      throw new MendlogException.Invalid("only the cluster can log this control");
    }
    return wire.build();
  }

  static Outcome decode(io.mendlog.v1.Outcome wire) {
    return OUTCOMES.decode(wire);
  }

  static Account decode(io.mendlog.v1.Account wire) {
    return new Account(wire.getId(), wire.getBank(), wire.getCurrency(), wire.getOverdraftLimit());
  }

  static AccountState decode(io.mendlog.v1.AccountState wire) {
    return new AccountState(
        decode(wire.getAccount()),
        wire.getBalance(),
        wire.getHeld(),
        wire.getDebitsFrozen(),
        wire.getCreditsFrozen(),
        wire.getClosed());
  }

  static Transfer decode(io.mendlog.v1.Transfer wire) {
    long timeoutSeconds = Integer.toUnsignedLong(wire.getTimeoutSeconds());
    return new Transfer(
        Compact.id(wire.getId(), wire.getBinaryId()).orElse(NIL),
        KINDS.decode(wire.getKind()),
        wire.getDebitAccount(),
        wire.getCreditAccount(),
        wire.getAmount(),
        Compact.id(wire.getHoldId(), wire.getBinaryHoldId()),
        when(timeoutSeconds != 0, () -> Duration.ofSeconds(timeoutSeconds)),
        wire.getFirm(),
        wire.getFunding(),
        when(wire.hasOriginal(), () -> decode(wire.getOriginal())),
        wire.getLinked(),
        wire.getReference(),
        wire.getReason(),
        optionalTime(wire.getCreatedAt()),
        wire.getNamedByDate(),
        wire.getAttachment(),
        wire.getUpTo(),
        wire.getDespiteFreeze());
  }

  static Returnable.Original decode(io.mendlog.v1.Original wire) {
    UUID id = wire.getId().isEmpty() ? NIL : UUID.fromString(wire.getId());
    return new Returnable.Original(
        id, wire.getPosition(), time(wire.getTime()), wire.getAmount(), wire.getSeal());
  }

  static Control decode(io.mendlog.v1.Control wire) {
    return switch (wire.getKindCase()) {
      case FREEZE_ACCOUNT -> {
        var freeze = wire.getFreezeAccount();
        yield new Control.FreezeAccount(
            freeze.getAccount(), freeze.getDebits(), freeze.getCredits());
      }
      case SET_FROZEN -> {
        var set = wire.getSetFrozen();
        yield new Control.SetFrozen(
            set.getAccount(),
            when(set.hasDebits(), set::getDebits),
            when(set.hasCredits(), set::getCredits));
      }
      case CLOSE_ACCOUNT -> new Control.CloseAccount(wire.getCloseAccount().getAccount());
      case SET_OVERDRAFT_LIMIT -> {
        var set = wire.getSetOverdraftLimit();
        yield new Control.SetOverdraftLimit(set.getAccount(), set.getOverdraftLimit());
      }
      case SET_BANK_STATUS -> {
        var set = wire.getSetBankStatus();
        yield new Control.SetBankStatus(set.getBank(), STATUSES.decode(set.getStatus()));
      }
      case SET_RECEIVING -> {
        var set = wire.getSetReceiving();
        yield new Control.SetReceiving(
            OptionalInt.of(set.getBank()),
            when(set.hasFirmOnly(), set::getFirmOnly),
            when(set.hasSignedOff(), set::getSignedOff));
      }
      case SET_NET_DEBIT_CAP -> {
        var set = wire.getSetNetDebitCap();
        yield new Control.SetNetDebitCap(
            set.getBank(), set.getCurrency(), optional(set.hasCap(), set.getCap()));
      }
      case SET_ACCOUNT_RANGE -> {
        var set = wire.getSetAccountRange();
        yield new Control.SetAccountRange(set.getBank(), set.getFirst(), set.getLast());
      }
      case CLOSE_CYCLE -> new Control.CloseCycle(wire.getCloseCycle().getCycle());
      case SETTLE_CYCLE -> {
        var settle = wire.getSettleCycle();
        yield new Control.SettleCycle(
            settle.getCycle(),
            optional(settle.hasBank(), settle.getBank()),
            when(settle.hasCurrency(), settle::getCurrency));
      }
      case SET_LIMIT -> {
        var set = wire.getSetLimit();
        yield new Control.SetLimit(
            optional(set.hasBank(), set.getBank()),
            LIMITS.decode(set.getLimit()),
            optional(set.hasValue(), set.getValue()));
      }
      case SET_ACCESS -> {
        var set = wire.getSetAccess();
        if (!set.getHolder().isEmpty()) {
          yield new Control.SetHolderAccess(set.getHolder(), set.getAllowed());
        }
        yield set.getBank() != 0
            ? new Control.SetBankAccess(set.getBank(), set.getAllowed())
            : new Control.SetCertificateAccess(set.getCertificateSerial(), set.getAllowed());
      }
      case REQUIRE_APPROVAL -> new Control.RequireApproval(wire.getRequireApproval().getRequired());
      case WITHDRAW_PROPOSAL ->
          new Control.WithdrawProposal(wire.getWithdrawProposal().getPosition());
      case OPEN -> new Control.Open(wire.getOpen().getIncarnation());
      case ACCEPT_ARCHIVE_LOSS ->
          new Control.AcceptArchiveLoss(wire.getAcceptArchiveLoss().getEpochs());
      default -> new Control.Other(wire);
    };
  }

  /** What the sender of an entry sent as a transfer. */
  static io.mendlog.v1.Transfer transferOrNote(io.mendlog.v1.Entry wire) {
    return wire.hasNote() ? wire.getNote() : wire.getTransfer();
  }

  static Proposals decode(io.mendlog.v1.ListProposalsResponse wire) {
    return new Proposals(wire.getApprovalRequired(), map(wire.getProposalsList(), Wire::decode));
  }

  static Proposals.Proposal decode(io.mendlog.v1.Proposal wire) {
    return new Proposals.Proposal(
        wire.getPosition(),
        wire.getIncarnation(),
        wire.getCount(),
        wire.getProposedBy(),
        time(wire.getTime()),
        time(wire.getLapsesAt()));
  }

  static Entry decode(io.mendlog.v1.Entry wire) {
    return new Entry(
        wire.getPosition(),
        time(wire.getTime()),
        optional(wire.getSenderBank() != 0, wire.getSenderBank()),
        Compact.id(wire.getClientId(), wire.getBinaryClientId()),
        wire.getRequestNumber(),
        when(wire.getOutcomeValue() != 0, () -> decode(wire.getOutcome())),
        when(wire.hasAccount(), () -> decode(wire.getAccount())),
        when(wire.hasTransfer() || wire.hasNote(), () -> decode(transferOrNote(wire))),
        when(wire.hasControl(), () -> decode(wire.getControl())),
        when(!wire.getCertificateSerial().isEmpty(), wire::getCertificateSerial),
        when(!wire.getOperatorName().isEmpty(), wire::getOperatorName),
        optional(wire.getProposalPosition() != 0, wire.getProposalPosition()),
        when(!wire.getProposedBy().isEmpty(), wire::getProposedBy),
        optional(wire.getOmittedAttachment() != 0, wire.getOmittedAttachment()));
  }

  static Search.Found decode(GetTransfersResponse wire) {
    return new Search.Found(
        map(wire.getEntriesList(), Wire::decode),
        map(wire.getNotInWindowList(), UUID::fromString),
        optionalTime(wire.getWindowStart()));
  }

  static Statement decode(GetStatementResponse wire) {
    return new Statement(
        wire.getPosition(),
        decode(wire.getAccount()),
        map(wire.getEntriesList(), Wire::decode),
        wire.getBalancesList());
  }

  static Hold decode(io.mendlog.v1.Hold wire) {
    return new Hold(
        wire.getPosition(),
        UUID.fromString(wire.getId()),
        optional(wire.getSenderBank() != 0, wire.getSenderBank()),
        wire.getDebitAccount(),
        wire.getCreditAccount(),
        wire.getAmount(),
        wire.getReference(),
        wire.getReferenceUnavailable(),
        time(wire.getDeadline()),
        wire.getFirm(),
        HOLD_STATES.decode(wire.getState()),
        when(wire.hasClosedBy(), () -> decode(wire.getClosedBy())));
  }

  static BankLimits decode(io.mendlog.v1.BankLimits wire) {
    Map<Limit, BankLimits.Value> limits = new EnumMap<>(Limit.class);
    for (var limit : wire.getLimitsList()) {
      limits.put(
          LIMITS.decode(limit.getLimit()),
          new BankLimits.Value(limit.getValue(), limit.getIsSet()));
    }
    limits.remove(Limit.UNRECOGNIZED);
    return new BankLimits(
        optional(wire.hasBank(), wire.getBank()),
        limits,
        wire.getOpenHolds(),
        wire.getUndatedIds());
  }

  static Totals decode(io.mendlog.v1.Totals wire) {
    return new Totals(
        wire.getBank(),
        wire.getCurrency(),
        new BigInteger(wire.getSent()),
        new BigInteger(wire.getReceived()),
        new BigInteger(wire.getNet()),
        wire.getSentCount(),
        wire.getReceivedCount());
  }

  static Positions.Position decode(io.mendlog.v1.BankPosition wire) {
    return new Positions.Position(
        decode(wire.getTotals()),
        new BigInteger(wire.getHeld()),
        wire.getUnsettled().isEmpty() ? BigInteger.ZERO : new BigInteger(wire.getUnsettled()),
        optional(wire.hasNetDebitCap(), wire.getNetDebitCap()));
  }

  static Positions.Debt decode(io.mendlog.v1.Debt wire) {
    return new Positions.Debt(
        wire.getCycle(), wire.getCurrency(), new BigInteger(wire.getAmount()));
  }

  static Positions.Bank decode(io.mendlog.v1.BankState wire) {
    return new Positions.Bank(
        wire.getBank(),
        STATUSES.decode(wire.getStatus()),
        wire.getFirmOnly(),
        wire.getSignedOff(),
        wire.getOwnAccounts(),
        wire.getFirstAccount(),
        wire.getLastAccount(),
        map(wire.getPositionsList(), Wire::decode),
        map(wire.getDebtsList(), Wire::decode));
  }

  static Positions decode(GetPositionsResponse wire) {
    return new Positions(
        wire.getPosition(),
        wire.getCycle(),
        wire.getFirstPosition(),
        map(wire.getBanksList(), Wire::decode));
  }

  static Cycle decode(GetCycleResponse wire) {
    return new Cycle(
        wire.getCycle(),
        wire.getFirstPosition(),
        wire.getLastPosition(),
        optionalTime(wire.getOpenedAt()),
        time(wire.getClosedAt()),
        map(wire.getTotalsList(), Wire::decode));
  }

  static Returnable decode(GetReturnableResponse wire) {
    return new Returnable(
        decode(wire.getOriginal()),
        wire.getDebitAccount(),
        wire.getCreditAccount(),
        wire.getRemaining());
  }
}
