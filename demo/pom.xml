<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.spatefs</groupId>
    <artifactId>spate-parent</artifactId>
    <version>0.2.0</version>
  </parent>
  <artifactId>spate-demo</artifactId>
  <description>The demo command.</description>

  <dependencies>
    <dependency>
      <groupId>io.spatefs</groupId>
      <artifactId>spate-bench</artifactId>
    </dependency>
    <dependency>
      <groupId>io.spatefs</groupId>
      <artifactId>spate-admin</artifactId>
    </dependency>
    <dependency>
      <groupId>io.spatefs</groupId>
      <artifactId>spate-platform</artifactId>
    </dependency>
    <dependency>
      <groupId>io.spatefs</groupId>
      <artifactId>spate-observability</artifactId>
    </dependency>
  </dependencies>
</project>
