package io.mendlog.examples;

import static io.mendlog.examples.BadMessage.require;

import com.prowidesoftware.swift.model.mx.AbstractMX;
import com.prowidesoftware.swift.model.mx.JaxbContextCacheImpl;
import com.prowidesoftware.swift.model.mx.JaxbContextLoader;
import com.prowidesoftware.swift.model.mx.MxWriteConfiguration;
import jakarta.xml.bind.JAXBContext;
import jakarta.xml.bind.JAXBException;
import jakarta.xml.bind.SchemaOutputResolver;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.parsers.ParserConfigurationException;
import javax.xml.transform.Result;
import javax.xml.transform.dom.DOMResult;
import javax.xml.transform.dom.DOMSource;
import javax.xml.transform.stream.StreamResult;
import javax.xml.transform.stream.StreamSource;
import javax.xml.validation.Schema;
import javax.xml.validation.SchemaFactory;
import org.w3c.dom.Document;
import org.w3c.dom.Element;
import org.xml.sax.SAXException;
import org.xml.sax.SAXParseException;
import org.xml.sax.helpers.DefaultHandler;

/**
 * Converts between bytes and the library's model of one kind of message.
 *
 * <p>The library's parser is lenient: it takes the last of two amounts, where a bank's parser may
 * take the first. So each message is first validated against a schema of that model.
 */
final class Xml<T extends AbstractMX> {
  static {
    JaxbContextLoader.INSTANCE.setCacheImpl(new JaxbContextCacheImpl());
  }

  /** Far more than any message needs. Deeper nesting would overflow the libraries' stacks. */
  private static final int MAX_DEPTH = 100;

  /** The model's classes have no namespace and no root, so this replaces their schema's start. */
  private static final String SCHEMA_START =
      """
      <xs:schema xmlns:xs="http://www.w3.org/2001/XMLSchema" xmlns="%1$s" targetNamespace="%1$s"
          elementFormDefault="qualified">
        <xs:element name="Document">
          <xs:complexType>
            <xs:sequence><xs:element name="%2$s" type="%3$s"/></xs:sequence>
          </xs:complexType>
        </xs:element>
      """;

  /** The message's name, such as {@code pacs.008.001.08}. */
  final String name;

  private final String namespace;
  private final Class<T> type;
  private final Schema schema;

  Xml(String name, Class<T> type, String bodyElement, Class<?> body) {
    this.name = name;
    this.type = type;
    namespace = "urn:iso:std:iso:20022:tech:xsd:" + name;
    try {
      String start = SCHEMA_START.formatted(namespace, bodyElement, body.getSimpleName());
      var text = new StringReader(schemaOf(body).replaceFirst("<xs:schema [^>]*>", start));
      schema = SchemaFactory.newDefaultInstance().newSchema(new StreamSource(text));
    } catch (JAXBException | IOException | SAXException unusable) {
      throw new IllegalStateException(unusable);
    }
  }

  private static String schemaOf(Class<?> body) throws JAXBException, IOException {
    var text = new StringWriter();
    JAXBContext.newInstance(body)
        .generateSchema(
            new SchemaOutputResolver() {
              @Override
              public Result createOutput(String namespace, String fileName) {
                var result = new StreamResult(text);
                result.setSystemId(fileName);
                return result;
              }
            });
    return text.toString();
  }

  /** Parses XML in any encoding. It may be another bank's, so it may define no entities. */
  static Document tree(byte[] xml) {
    try {
      var factory = DocumentBuilderFactory.newDefaultNSInstance();
      factory.setFeature("http://apache.org/xml/features/disallow-doctype-decl", true);
      factory.setAttribute("jdk.xml.maxElementDepth", MAX_DEPTH);
      factory.setCoalescing(true);
      factory.setIgnoringComments(true);
      var parser = factory.newDocumentBuilder();
      parser.setErrorHandler(new DefaultHandler());
      var document = parser.parse(new ByteArrayInputStream(xml));
      // XML 1.1 allows control characters, which an answer in XML 1.0 could not quote.
      require(document.getXmlVersion().equals("1.0"), "it is not XML 1.0");
      return document;
    } catch (SAXException | IOException malformed) {
      throw new BadMessage("the XML is malformed: " + malformed.getMessage());
    } catch (ParserConfigurationException unsupported) {
      throw new IllegalStateException(unsupported);
    }
  }

  /** Reads a message of this kind, which may be in an envelope. */
  T parse(byte[] xml) {
    try {
      Element root = Envelope.messageIn(tree(xml));
      String given = Objects.requireNonNullElse(root.getNamespaceURI(), "missing");
      require(namespace.equals(given), "it is not a " + name + ": its namespace is " + given);
      validate(root);
      Dates.normalize(root);
      AbstractMX message = AbstractMX.parse(root);
      require(type.isInstance(message), "it is not a " + name);
      return type.cast(message);
    } catch (BadMessage refused) {
      throw refused;
    } catch (SAXException | IOException | RuntimeException malformed) {
      throw new BadMessage("the XML is malformed: " + malformed.getMessage());
    }
  }

  /**
   * Gives each element its type. Reports every error, since the first for a bad value does not name
   * its element.
   */
  private void validate(Element root) throws SAXException, IOException {
    var errors = new StringJoiner(" ");
    var validator = schema.newValidator();
    validator.setErrorHandler(
        new DefaultHandler() {
          @Override
          public void error(SAXParseException error) {
            errors.add(error.getMessage());
          }
        });
    validator.validate(new DOMSource(root), new DOMResult(root));
    require(errors.length() == 0, "it is not a valid " + name + ": " + errors);
  }

  static byte[] write(AbstractMX message) {
    var style = new MxWriteConfiguration();
    style.documentPrefix = null;
    style.useCategoryAsDocumentPrefix = false;
    // The library's own handlers split a surrogate pair, or let a carriage return become a newline.
    style.escapeHandler =
        (text, isAttribute) ->
            new String(text).codePoints().mapToObj(Xml::escape).collect(Collectors.joining());
    return message.message(style).getBytes(StandardCharsets.UTF_8);
  }

  private static String escape(int codePoint) {
    boolean isPlain = codePoint >= ' ' && codePoint <= '~' && "<>&\"".indexOf(codePoint) < 0;
    return isPlain ? Character.toString(codePoint) : "&#" + codePoint + ";";
  }
}
