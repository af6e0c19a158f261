package io.mendlog.examples;

import static io.mendlog.examples.BadMessage.field;
import static io.mendlog.examples.BadMessage.require;

import com.prowidesoftware.swift.model.mx.MxPacs00200110;
import com.prowidesoftware.swift.model.mx.MxPacs00400109;
import com.prowidesoftware.swift.model.mx.MxPacs00800108;
import com.prowidesoftware.swift.model.mx.dic.ActiveCurrencyAndAmount;
import com.prowidesoftware.swift.model.mx.dic.ActiveOrHistoricCurrencyAndAmount;
import com.prowidesoftware.swift.model.mx.dic.BranchAndFinancialInstitutionIdentification6;
import com.prowidesoftware.swift.model.mx.dic.FIToFICustomerCreditTransferV08;
import com.prowidesoftware.swift.model.mx.dic.FIToFIPaymentStatusReportV10;
import com.prowidesoftware.swift.model.mx.dic.GroupHeader90;
import com.prowidesoftware.swift.model.mx.dic.GroupHeader91;
import com.prowidesoftware.swift.model.mx.dic.OriginalGroupInformation29;
import com.prowidesoftware.swift.model.mx.dic.OriginalTransactionReference28;
import com.prowidesoftware.swift.model.mx.dic.PaymentReturnReason6;
import com.prowidesoftware.swift.model.mx.dic.PaymentReturnV09;
import com.prowidesoftware.swift.model.mx.dic.PaymentTransaction110;
import com.prowidesoftware.swift.model.mx.dic.PaymentTransaction112;
import com.prowidesoftware.swift.model.mx.dic.ReturnReason5Choice;
import com.prowidesoftware.swift.model.mx.dic.SettlementInstruction7;
import com.prowidesoftware.swift.model.mx.dic.SettlementMethod1Code;
import com.prowidesoftware.swift.model.mx.dic.StatusReason6Choice;
import com.prowidesoftware.swift.model.mx.dic.StatusReasonInformation12;
import io.mendlog.client.Transfer;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Reads and writes the three ISO 20022 messages, and compares them with the ledger's entries. */
final class Messages {
  private static final Xml<MxPacs00800108> PACS_008 =
      new Xml<>(
          "pacs.008.001.08",
          MxPacs00800108.class,
          "FIToFICstmrCdtTrf",
          FIToFICustomerCreditTransferV08.class);
  private static final Xml<MxPacs00400109> PACS_004 =
      new Xml<>("pacs.004.001.09", MxPacs00400109.class, "PmtRtr", PaymentReturnV09.class);
  private static final Xml<MxPacs00200110> PACS_002 =
      new Xml<>(
          "pacs.002.001.10",
          MxPacs00200110.class,
          "FIToFIPmtStsRpt",
          FIToFIPaymentStatusReportV10.class);

  /** The last time that fits in the ledger's nanoseconds. */
  private static final Instant LAST_DATE = Instant.EPOCH.plusNanos(Long.MAX_VALUE);

  /** What a pacs.002 quotes of the message that it answers. */
  record Subject(String type, String messageId, String endToEndId, UUID uetr) {}

  /** The parts of a pacs.008 that the gateways use. */
  record Payment(
      Subject subject,
      Instant date,
      long amount,
      Scheme.Member payer,
      Scheme.Member payee,
      String payeeIban) {
    /** Requires that this message describes a hold, or the post of one. */
    Payment describing(Transfer made) {
      require(subject.uetr().equals(made.holdId().orElse(made.id())), "UETR is not the hold's");
      require(amount == made.amount(), "IntrBkSttlmAmt is not the ledger's amount");
      require(payer.account() == made.debitAccount(), "DbtrAgt is not the bank that pays");
      require(payee.account() == made.creditAccount(), "CdtrAgt is not the bank that is paid");
      return this;
    }
  }

  /** What a pacs.002 or a pacs.004 says of its payment. Only the UETR is always there. */
  record Quoted(UUID uetr, List<String> messageIds, List<String> endToEndIds, List<Long> amounts) {
    void requirePayment(UUID id, long amount) {
      require(uetr.equals(id), "OrgnlUETR is not the payment's");
      require(allAre(amounts, amount), "the original amount is not the payment's");
    }

    /** A bank may find the payment by any of its IDs, so each must be the pacs.008's. */
    void requireIdsOf(Subject payment) {
      require(allAre(messageIds, payment.messageId()), "OrgnlMsgId is not the payment's");
      require(allAre(endToEndIds, payment.endToEndId()), "OrgnlEndToEndId is not the payment's");
    }
  }

  /** The parts of a pacs.004 that the gateways use. Its ID and its reason may be empty. */
  record Return(
      Subject subject,
      Quoted quoted,
      String id,
      Instant date,
      Optional<Instant> paymentDate,
      long amount,
      String reason,
      Optional<Scheme.Member> payer) {
    /** Requires that this message describes a return of the payment with this UETR. */
    Return describing(Transfer made, UUID uetr) {
      quoted.requirePayment(uetr, made.original().orElseThrow().amount());
      require(amount == made.amount(), "RtrdIntrBkSttlmAmt is not the ledger's amount");
      require(reason.equals(made.reason()), "RtrRsnInf is not the ledger's reason");
      require(
          payer.stream().allMatch(it -> it.account() == made.creditAccount()),
          "the account of the bank that it returns to did not pay this");
      return this;
    }
  }

  /** What a pacs.002 says. The reason is empty for a settlement. */
  record Status(Quoted quoted, String reason) {}

  private Messages() {}

  /** Makes the schemas now, so that the time does not come out of the first payment's deadline. */
  static void load() {}

  static Payment readPayment(byte[] xml, Scheme scheme) {
    var message = PACS_008.parse(xml).getFIToFICstmrCdtTrf();
    var header = field("GrpHdr", () -> message.getGrpHdr());
    var it = sole(message.getCdtTrfTxInf());
    long amount = field("IntrBkSttlmAmt", () -> minorUnits(it.getIntrBkSttlmAmt(), scheme));
    checkTotals(
        header.getNbOfTxs(), header.getCtrlSum(), header.getTtlIntrBkSttlmAmt(), amount, scheme);
    var account = field("CdtrAcct", () -> it.getCdtrAcct().getId());
    require(account.getOthr() == null, "CdtrAcct must have an IBAN, and no other ID");
    boolean isAccepted = it.getAccptncDtTm() != null;
    return new Payment(
        new Subject(
            PACS_008.name,
            shortText("MsgId", header::getMsgId),
            shortText("EndToEndId", () -> it.getPmtId().getEndToEndId()),
            uetr("UETR", () -> it.getPmtId().getUETR())),
        isAccepted ? date("AccptncDtTm", it::getAccptncDtTm) : date("CreDtTm", header::getCreDtTm),
        amount,
        member("DbtrAgt", Stream.of(it.getDbtrAgt()), scheme),
        member("CdtrAgt", Stream.of(it.getCdtrAgt()), scheme),
        field("CdtrAcct's IBAN", account::getIBAN).toUpperCase(Locale.ROOT));
  }

  static Return readReturn(byte[] xml, Scheme scheme) {
    var message = PACS_004.parse(xml).getPmtRtr();
    var header = field("GrpHdr", () -> message.getGrpHdr());
    var it = sole(message.getTxInf());
    long amount = field("RtrdIntrBkSttlmAmt", () -> minorUnits(it.getRtrdIntrBkSttlmAmt(), scheme));
    var total = header.getTtlRtrdIntrBkSttlmAmt();
    checkTotals(header.getNbOfTxs(), header.getCtrlSum(), total, amount, scheme);
    var quoted =
        new Quoted(
            uetr("OrgnlUETR", it::getOrgnlUETR),
            Stream.concat(
                    Stream.ofNullable(message.getOrgnlGrpInf()).map(group -> group.getOrgnlMsgId()),
                    Stream.ofNullable(it.getOrgnlGrpInf()).map(group -> group.getOrgnlMsgId()))
                .toList(),
            Stream.ofNullable(it.getOrgnlEndToEndId()).toList(),
            Stream.concat(
                    Stream.ofNullable(it.getOrgnlIntrBkSttlmAmt()), amountIn(it.getOrgnlTxRef()))
                .map(original -> minorUnits(original, scheme))
                .toList());
    String endToEndId =
        quoted.endToEndIds().isEmpty() ? null : shortText("OrgnlEndToEndId", it::getOrgnlEndToEndId);
    return new Return(
        new Subject(PACS_004.name, shortText("MsgId", header::getMsgId), endToEndId, quoted.uetr()),
        quoted,
        Objects.requireNonNullElse(it.getRtrId(), ""),
        date("CreDtTm", header::getCreDtTm),
        paymentDate(message, it),
        amount,
        returnReason(message, it),
        returnedTo(header, it, scheme));
  }

  /** When the payment was made, to within a day, from any of the places that a return has for it. */
  private static Optional<Instant> paymentDate(PaymentReturnV09 message, PaymentTransaction112 it) {
    var settled =
        Stream.concat(
                Stream.ofNullable(it.getOrgnlIntrBkSttlmDt()),
                in(it.getOrgnlTxRef(), reference -> reference.getIntrBkSttlmDt()))
            .map(day -> day.atTime(12, 0).atOffset(ZoneOffset.UTC));
    var created =
        Stream.concat(
            in(it.getOrgnlGrpInf(), group -> group.getOrgnlCreDtTm()),
            in(message.getOrgnlGrpInf(), group -> group.getOrgnlCreDtTm()));
    return Stream.concat(settled, created)
        .findFirst()
        .map(given -> date("the payment's date", () -> given));
  }

  /** The first reason that has a code, which is all that the ledger records. */
  private static String returnReason(PaymentReturnV09 message, PaymentTransaction112 it) {
    var ofGroup = in(message.getOrgnlGrpInf(), group -> group.getRtrRsnInf()).flatMap(List::stream);
    return Stream.concat(it.getRtrRsnInf().stream(), ofGroup)
        .flatMap(given -> in(given.getRsn(), ReturnReason5Choice::getCd))
        .findFirst()
        .orElse("");
  }

  /** The bank that made the payment, if the return names it. */
  private static Optional<Scheme.Member> returnedTo(
      GroupHeader90 header, PaymentTransaction112 it, Scheme scheme) {
    var instructed = Stream.of(it.getInstdAgt(), header.getInstdAgt()).filter(Objects::nonNull);
    var ofPayment =
        Stream.concat(
            in(it.getOrgnlTxRef(), reference -> reference.getDbtrAgt()),
            in(it.getRtrChain(), chain -> chain.getCdtrAgt()));
    // InstdAgt may be the clearing house, which is no member. Every member that is named must agree.
    var agents = Stream.concat(instructed, ofPayment).toList();
    if (agents.isEmpty()) {
      return Optional.empty();
    }
    return Optional.of(member("the payer's agent", agents.stream(), scheme));
  }

  private static Scheme.Member member(
      String name, Stream<BranchAndFinancialInstitutionIdentification6> agents, Scheme scheme) {
    var ids =
        agents
            .map(agent -> agent.getFinInstnId())
            .flatMap(
                bank ->
                    Stream.of(
                        Stream.ofNullable(bank.getBICFI()),
                        in(bank.getClrSysMmbId(), id -> id.getMmbId()),
                        Stream.ofNullable(bank.getLEI()),
                        in(bank.getOthr(), other -> other.getId())))
            .flatMap(Function.identity());
    return scheme.member(name, ids.distinct().toList());
  }

  /** An optional element of an optional element. */
  private static <P, T> Stream<T> in(P parent, Function<P, T> child) {
    return Stream.ofNullable(parent).flatMap(it -> Stream.ofNullable(child.apply(it)));
  }

  static Status readStatus(byte[] xml, Scheme scheme) {
    var message = PACS_002.parse(xml).getFIToFIPmtStsRpt();
    var it = sole(field("TxInfAndSts", () -> message.getTxInfAndSts()));
    var groups = message.getOrgnlGrpInfAndSts();
    var ofGroups = groups.stream().flatMap(group -> Stream.ofNullable(group.getGrpSts()));
    require(allAre(ofGroups.toList(), field("TxSts", it::getTxSts)), "GrpSts differs from TxSts");
    var quoted =
        new Quoted(
            uetr("OrgnlUETR", it::getOrgnlUETR),
            Stream.concat(
                    groups.stream().map(group -> group.getOrgnlMsgId()),
                    Stream.ofNullable(it.getOrgnlGrpInf()).map(group -> group.getOrgnlMsgId()))
                .toList(),
            Stream.ofNullable(it.getOrgnlEndToEndId()).toList(),
            amountIn(it.getOrgnlTxRef()).map(original -> minorUnits(original, scheme)).toList());
    var reasons = it.getStsRsnInf().stream().flatMap(given -> Stream.ofNullable(given.getRsn()));
    if (it.getTxSts().equals("ACSC")) {
      require(reasons.findAny().isEmpty(), "a settlement has no reason");
      return new Status(quoted, "");
    }
    require(it.getTxSts().equals("RJCT"), "TxSts must be ACSC or RJCT");
    return new Status(quoted, soleReason("StsRsnInf", reasons.map(StatusReason6Choice::getCd)));
  }

  /** A pacs.002 that reports a settlement, or with a reason, a rejection. */
  static byte[] writeStatus(Subject subject, String label, Instant time, String reason) {
    var status =
        new PaymentTransaction110()
            .setOrgnlGrpInf(
                new OriginalGroupInformation29()
                    .setOrgnlMsgId(subject.messageId())
                    .setOrgnlMsgNmId(subject.type()))
            .setOrgnlEndToEndId(subject.endToEndId())
            .setOrgnlUETR(subject.uetr().toString())
            .setTxSts(reason.isEmpty() ? "ACSC" : "RJCT");
    if (!reason.isEmpty()) {
      status.addStsRsnInf(
          new StatusReasonInformation12().setRsn(new StatusReason6Choice().setCd(reason)));
    }
    var header = new GroupHeader91().setMsgId("STATUS-" + label).setCreDtTm(utc(time));
    var report = new FIToFIPaymentStatusReportV10().setGrpHdr(header).addTxInfAndSts(status);
    return Xml.write(new MxPacs00200110().setFIToFIPmtStsRpt(report));
  }

  /** A pacs.004 with what the ledger knows of a return. */
  static byte[] writeReturn(Transfer made, UUID uetr, String label, Instant time, Scheme scheme) {
    var amount =
        new ActiveCurrencyAndAmount()
            .setCcy(scheme.currency.getCurrencyCode())
            .setValue(scheme.decimal(made.amount()));
    var transaction =
        new PaymentTransaction112()
            .setOrgnlUETR(uetr.toString())
            .setRtrdIntrBkSttlmAmt(amount);
    if (!made.reason().isEmpty()) {
      transaction.addRtrRsnInf(
          new PaymentReturnReason6().setRsn(new ReturnReason5Choice().setCd(made.reason())));
    }
    var header =
        new GroupHeader90()
            .setMsgId("RETURN-" + label)
            .setCreDtTm(utc(time))
            .setNbOfTxs("1")
            .setSttlmInf(new SettlementInstruction7().setSttlmMtd(SettlementMethod1Code.CLRG));
    return Xml.write(
        new MxPacs00400109()
            .setPmtRtr(new PaymentReturnV09().setGrpHdr(header).addTxInf(transaction)));
  }

  private static <T> T sole(List<T> transactions) {
    require(transactions.size() == 1, "a message must have one transaction");
    return transactions.get(0);
  }

  private static <T> boolean allAre(List<T> values, T expected) {
    return values.stream().allMatch(expected::equals);
  }

  private static String soleReason(String name, Stream<String> given) {
    List<String> codes = given.distinct().toList();
    require(codes.size() == 1, name + " must give one reason");
    return shortText(name, () -> codes.get(0));
  }

  /** Requires that a header's figures are those of its one transaction. */
  private static void checkTotals(
      String count, BigDecimal sum, ActiveCurrencyAndAmount total, long amount, Scheme scheme) {
    require(field("NbOfTxs", () -> Long.parseLong(count)) == 1, "NbOfTxs must be 1");
    require(sum == null || sum.compareTo(scheme.decimal(amount)) == 0, "CtrlSum is not the amount");
    require(total == null || minorUnits(total, scheme) == amount, "the total is not the amount");
  }

  private static String shortText(String name, Supplier<String> path) {
    String text = field(name, path);
    require(!text.isEmpty(), name + " is empty");
    require(text.codePointCount(0, text.length()) <= 35, name + " is over 35 characters");
    return text;
  }

  /** {@link UUID#fromString} pads a short group, which would make a UETR that nobody sent. */
  private static UUID uetr(String name, Supplier<String> path) {
    UUID uetr = field(name, () -> UUID.fromString(path.get()));
    require(uetr.toString().equalsIgnoreCase(path.get()), name + " is malformed");
    return uetr;
  }

  private static Instant date(String name, Supplier<OffsetDateTime> path) {
    Instant date = field(name, path).toInstant();
    require(date.isAfter(Instant.EPOCH) && date.isBefore(LAST_DATE), name + " is out of range");
    return date;
  }

  private static Stream<ActiveOrHistoricCurrencyAndAmount> amountIn(
      OriginalTransactionReference28 reference) {
    return in(reference, it -> it.getIntrBkSttlmAmt());
  }

  private static long minorUnits(ActiveOrHistoricCurrencyAndAmount amount, Scheme scheme) {
    return field("an original amount", () -> scheme.minorUnits(amount.getValue(), amount.getCcy()));
  }

  private static long minorUnits(ActiveCurrencyAndAmount amount, Scheme scheme) {
    return scheme.minorUnits(amount.getValue(), amount.getCcy());
  }

  private static OffsetDateTime utc(Instant time) {
    return time.truncatedTo(ChronoUnit.MILLIS).atOffset(ZoneOffset.UTC);
  }
}
