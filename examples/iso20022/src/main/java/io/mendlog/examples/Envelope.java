package io.mendlog.examples;

import static io.mendlog.examples.BadMessage.require;

import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import javax.xml.transform.TransformerException;
import javax.xml.transform.TransformerFactory;
import javax.xml.transform.dom.DOMSource;
import javax.xml.transform.stream.StreamResult;
import org.w3c.dom.Document;
import org.w3c.dom.Element;

/**
 * Takes a message out of its envelope. Each network has its own, but all of them put one {@code
 * Document} beside an optional business application header.
 */
final class Envelope {
  private Envelope() {}

  /**
   * The message alone, or the same bytes if it has no envelope. A bank that sends a message again
   * gives it a new header, so only the message can show that it is a repeat.
   */
  static byte[] remove(byte[] file) {
    Document tree = Xml.tree(file);
    Element message = messageIn(tree);
    if (message == tree.getDocumentElement()) {
      return file;
    }
    try {
      var bytes = new ByteArrayOutputStream();
      TransformerFactory.newDefaultInstance()
          .newTransformer()
          .transform(new DOMSource(message), new StreamResult(bytes));
      return bytes.toByteArray();
    } catch (TransformerException unwritable) {
      throw new BadMessage("it cannot be taken out of its envelope: " + unwritable.getMessage());
    }
  }

  /** The one {@code Document}. With two, a bank's parser might read the other. */
  static Element messageIn(Document tree) {
    List<Element> found = new ArrayList<>();
    var all = tree.getElementsByTagNameNS("*", "Document");
    for (int nth = 0; nth < all.getLength(); nth++) {
      var next = (Element) all.item(nth);
      // A message's supplementary data may be a Document too.
      if (found.isEmpty() || !contains(found.get(found.size() - 1), next)) {
        found.add(next);
      }
    }
    require(found.size() == 1, "it must have one Document element, and has " + found.size());
    return found.get(0);
  }

  private static boolean contains(Element outer, Element inner) {
    return (outer.compareDocumentPosition(inner) & Element.DOCUMENT_POSITION_CONTAINED_BY) != 0;
  }
}
