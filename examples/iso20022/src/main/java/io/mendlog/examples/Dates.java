package io.mendlog.examples;

import static io.mendlog.examples.BadMessage.require;

import java.math.RoundingMode;
import javax.xml.datatype.DatatypeConstants;
import javax.xml.datatype.DatatypeFactory;
import javax.xml.datatype.XMLGregorianCalendar;
import org.w3c.dom.Element;
import org.w3c.dom.NodeList;

/**
 * Rewrites a message's dates in the one spelling that the library reads. It takes any other for an
 * absent element, so a deadline would run from the wrong time.
 */
final class Dates {
  private static final int MAX_DECIMALS = 9;
  private static final int MAX_YEAR = 9999;

  private Dates() {}

  /** The message must have been validated, which gives its elements their types. */
  static void normalize(Element message) {
    NodeList elements = message.getElementsByTagName("*");
    for (int nth = 0; nth < elements.getLength(); nth++) {
      var element = (Element) elements.item(nth);
      String type = element.getSchemaTypeInfo().getTypeName();
      if ("dateTime".equals(type) || "date".equals(type)) {
        element.setTextContent(plainly(element));
      }
    }
  }

  private static String plainly(Element element) {
    String text = element.getTextContent().strip();
    XMLGregorianCalendar date = DatatypeFactory.newDefaultInstance().newXMLGregorianCalendar(text);
    require(
        date.getEon() == null && date.getYear() >= 1 && date.getYear() <= MAX_YEAR,
        element.getLocalName() + " is out of range");
    if (date.getXMLSchemaType() == DatatypeConstants.DATE) {
      date.setTimezone(DatatypeConstants.FIELD_UNDEFINED);
    } else if (date.getFractionalSecond() != null) {
      date.setFractionalSecond(date.getFractionalSecond().setScale(MAX_DECIMALS, RoundingMode.DOWN));
    }
    return date.toXMLFormat();
  }
}
