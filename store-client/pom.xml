<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.spatefs</groupId>
    <artifactId>spate-parent</artifactId>
    <version>0.2.0</version>
  </parent>
  <artifactId>spate-store-client</artifactId>
  <description>The store's interface and its clients, without the storage engines.</description>

  <dependencies>
    <dependency>
      <groupId>io.spatefs</groupId>
      <artifactId>spate-protocol</artifactId>
    </dependency>
    <dependency>
      <groupId>com.google.guava</groupId>
      <artifactId>guava</artifactId>
    </dependency>
    <dependency>
      <groupId>io.spatefs</groupId>
      <artifactId>spate-virtual-time</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
