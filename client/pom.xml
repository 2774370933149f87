<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.spatefs</groupId>
    <artifactId>spate-parent</artifactId>
    <version>0.2.0</version>
  </parent>
  <artifactId>spate-client</artifactId>

  <properties>
    <maven.compiler.release>17</maven.compiler.release>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.spatefs</groupId>
      <artifactId>spate-protocol</artifactId>
    </dependency>
    <dependency>
      <groupId>io.spatefs</groupId>
      <artifactId>spate-virtual-time</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.spatefs</groupId>
      <artifactId>spate-testing</artifactId>
    </dependency>
  </dependencies>
</project>
