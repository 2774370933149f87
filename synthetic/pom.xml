<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.spatefs</groupId>
    <artifactId>spate-parent</artifactId>
    <version>0.2.0</version>
  </parent>
  <artifactId>spate-synthetic</artifactId>
  <description>Generates namespaces for benchmarks and for import --synthetic.</description>

  <dependencies>
    <dependency>
      <groupId>io.spatefs</groupId>
      <artifactId>spate-protocol</artifactId>
    </dependency>
  </dependencies>
</project>
