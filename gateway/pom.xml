<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.spatefs</groupId>
    <artifactId>spate-parent</artifactId>
    <version>0.2.0</version>
  </parent>
  <artifactId>spate-gateway</artifactId>

  <dependencies>
    <dependency>
      <groupId>io.spatefs</groupId>
      <artifactId>spate-client</artifactId>
    </dependency>
    <dependency>
      <groupId>io.netty</groupId>
      <artifactId>netty-codec-http</artifactId>
    </dependency>
    <dependency>
      <groupId>com.google.guava</groupId>
      <artifactId>guava</artifactId>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
    <dependency>
      <groupId>io.spatefs</groupId>
      <artifactId>spate-testing</artifactId>
    </dependency>
  </dependencies>
</project>
