package io.mendlog.examples;

import static io.mendlog.examples.BadMessage.field;
import static io.mendlog.examples.BadMessage.require;

import com.prowidesoftware.ProwideException;
import com.prowidesoftware.swift.model.mx.AbstractMX;
import com.prowidesoftware.swift.model.mx.JaxbContextCacheImpl;
import com.prowidesoftware.swift.model.mx.JaxbContextLoader;
import com.prowidesoftware.swift.model.mx.MxPacs00200110;
import com.prowidesoftware.swift.model.mx.MxPacs00400109;
import com.prowidesoftware.swift.model.mx.MxPacs00800108;
import com.prowidesoftware.swift.model.mx.MxWriteConfiguration;
import com.prowidesoftware.swift.model.mx.dic.ActiveCurrencyAndAmount;
import com.prowidesoftware.swift.model.mx.dic.FIToFIPaymentStatusReportV10;
import com.prowidesoftware.swift.model.mx.dic.GroupHeader90;
import com.prowidesoftware.swift.model.mx.dic.GroupHeader91;
import com.prowidesoftware.swift.model.mx.dic.OriginalGroupInformation29;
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
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.UUID;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.parsers.ParserConfigurationException;
import org.xml.sax.SAXException;
import org.xml.sax.helpers.DefaultHandler;

/** Reads and writes the three ISO 20022 messages. No other class knows XML. */
final class Messages {
  static {
    JaxbContextLoader.INSTANCE.setCacheImpl(new JaxbContextCacheImpl());
  }

  /** What a pacs.002 quotes of the message that it answers. */
  record Subject(String type, String messageId, String endToEndId, UUID uetr) {}

  /** The parts of a pacs.008 that the gateways use. */
  record Payment(Subject subject, Instant date, long amount, String payeeBic, String payeeIban) {}

  /** The parts of a pacs.004 that the gateways use. */
  record Return(
      Subject subject,
      String id,
      Instant date,
      Instant paymentDate,
      long amount,
      String reason,
      String payerBic) {}

  /** What a pacs.002 says. The reason is empty for a settlement. */
  record Status(UUID uetr, String reason) {}

  private Messages() {}

  static Payment readPayment(byte[] xml, Scheme scheme) {
    var message = parse(xml, MxPacs00800108.class, "pacs.008.001.08").getFIToFICstmrCdtTrf();
    var all = field("CdtTrfTxInf", () -> message.getCdtTrfTxInf());
    require(all.size() == 1, "a message must have one transaction");
    var it = all.get(0);
    return new Payment(
        new Subject(
            "pacs.008.001.08",
            shortText("MsgId", field("MsgId", () -> message.getGrpHdr().getMsgId())),
            shortText("EndToEndId", field("EndToEndId", () -> it.getPmtId().getEndToEndId())),
            field("UETR", () -> UUID.fromString(it.getPmtId().getUETR()))),
        field("AccptncDtTm", () -> it.getAccptncDtTm().toInstant()),
        field("IntrBkSttlmAmt", () -> minorUnits(it.getIntrBkSttlmAmt(), scheme)),
        field("CdtrAgt", () -> it.getCdtrAgt().getFinInstnId().getBICFI()),
        field("CdtrAcct", () -> it.getCdtrAcct().getId().getIBAN()));
  }

  static Return readReturn(byte[] xml, Scheme scheme) {
    var message = parse(xml, MxPacs00400109.class, "pacs.004.001.09").getPmtRtr();
    var all = field("TxInf", () -> message.getTxInf());
    require(all.size() == 1, "a message must have one transaction");
    var it = all.get(0);
    return new Return(
        new Subject(
            "pacs.004.001.09",
            field("MsgId", () -> message.getGrpHdr().getMsgId()),
            it.getOrgnlEndToEndId(),
            field("OrgnlUETR", () -> UUID.fromString(it.getOrgnlUETR()))),
        field("RtrId", it::getRtrId),
        field("CreDtTm", () -> message.getGrpHdr().getCreDtTm().toInstant()),
        field(
            "OrgnlIntrBkSttlmDt",
            () -> it.getOrgnlIntrBkSttlmDt().atTime(12, 0).toInstant(ZoneOffset.UTC)),
        field("RtrdIntrBkSttlmAmt", () -> minorUnits(it.getRtrdIntrBkSttlmAmt(), scheme)),
        field("RtrRsnInf", () -> it.getRtrRsnInf().get(0).getRsn().getCd()),
        field("InstdAgt", () -> it.getInstdAgt().getFinInstnId().getBICFI()));
  }

  static Status readStatus(byte[] xml) {
    var message = parse(xml, MxPacs00200110.class, "pacs.002.001.10").getFIToFIPmtStsRpt();
    var all = field("TxInfAndSts", () -> message.getTxInfAndSts());
    require(all.size() == 1, "a message must have one transaction");
    var it = all.get(0);
    UUID uetr = field("OrgnlUETR", () -> UUID.fromString(it.getOrgnlUETR()));
    if ("ACSC".equals(it.getTxSts())) {
      return new Status(uetr, "");
    }
    String reason = field("StsRsnInf", () -> it.getStsRsnInf().get(0).getRsn().getCd());
    require("RJCT".equals(it.getTxSts()) && !reason.isEmpty(), "TxSts must be ACSC or RJCT");
    return new Status(uetr, reason);
  }

  /** A pacs.002 that reports a settlement, or with a reason, a rejection. */
  static byte[] writeStatus(Subject subject, long position, Instant time, String reason) {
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
    var header = new GroupHeader91().setMsgId("STATUS-" + position).setCreDtTm(utc(time));
    var report = new FIToFIPaymentStatusReportV10().setGrpHdr(header).addTxInfAndSts(status);
    return write(new MxPacs00200110().setFIToFIPmtStsRpt(report));
  }

  /** A pacs.004 with what the ledger knows of a return. */
  static byte[] writeReturn(Transfer made, long position, Instant time, Scheme scheme) {
    var amount =
        new ActiveCurrencyAndAmount()
            .setCcy(scheme.currency.getCurrencyCode())
            .setValue(scheme.decimal(made.amount()));
    var transaction =
        new PaymentTransaction112()
            .setOrgnlUETR(made.original().orElseThrow().id().toString())
            .setRtrdIntrBkSttlmAmt(amount);
    if (!made.reason().isEmpty()) {
      transaction.addRtrRsnInf(
          new PaymentReturnReason6().setRsn(new ReturnReason5Choice().setCd(made.reason())));
    }
    var header =
        new GroupHeader90()
            .setMsgId("RETURN-" + position)
            .setCreDtTm(utc(time))
            .setNbOfTxs("1")
            .setSttlmInf(new SettlementInstruction7().setSttlmMtd(SettlementMethod1Code.CLRG));
    return write(
        new MxPacs00400109()
            .setPmtRtr(new PaymentReturnV09().setGrpHdr(header).addTxInf(transaction)));
  }

  private static String shortText(String name, String text) {
    require(text.codePointCount(0, text.length()) <= 35, name + " is over 35 characters");
    return text;
  }

  private static long minorUnits(ActiveCurrencyAndAmount amount, Scheme scheme) {
    return scheme.minorUnits(amount.getValue(), amount.getCcy());
  }

  private static OffsetDateTime utc(Instant time) {
    return time.truncatedTo(ChronoUnit.MILLIS).atOffset(ZoneOffset.UTC);
  }

  /** Parses XML in any encoding. It may be another bank's, so it may define no entities. */
  private static <T extends AbstractMX> T parse(byte[] xml, Class<T> type, String name) {
    try {
      var factory = DocumentBuilderFactory.newDefaultNSInstance();
      factory.setFeature("http://apache.org/xml/features/disallow-doctype-decl", true);
      var parser = factory.newDocumentBuilder();
      parser.setErrorHandler(new DefaultHandler());
      var root = parser.parse(new ByteArrayInputStream(xml)).getDocumentElement();
      String namespace = "urn:iso:std:iso:20022:tech:xsd:" + name;
      require(namespace.equals(root.getNamespaceURI()), "it is not a " + name);
      AbstractMX message = AbstractMX.parse(root);
      require(type.isInstance(message), "it is not a " + name);
      return type.cast(message);
    } catch (SAXException | IOException | ProwideException malformed) {
      throw new BadMessage("the XML is malformed: " + malformed.getMessage());
    } catch (ParserConfigurationException unsupported) {
      throw new IllegalStateException(unsupported);
    }
  }

  private static byte[] write(AbstractMX message) {
    var style = new MxWriteConfiguration();
    style.documentPrefix = null;
    style.useCategoryAsDocumentPrefix = false;
    return message.message(style).getBytes(StandardCharsets.UTF_8);
  }
}
