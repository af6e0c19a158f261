<?xml version="1.0" encoding="UTF-8"?>
<!-- Builds the examples together with the client in this repository, so that nothing need be installed. -->
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>io.mendlog</groupId>
  <artifactId>mendlog-examples</artifactId>
  <version>0</version>
  <packaging>pom</packaging>
  <modules>
    <module>../clients/java</module>
    <module>iso20022</module>
  </modules>
</project>
