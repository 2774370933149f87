<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.spatefs</groupId>
    <artifactId>spate-parent</artifactId>
    <version>0.2.0</version>
  </parent>
  <artifactId>spate-observability</artifactId>

  <dependencies>
    <dependency>
      <groupId>io.spatefs</groupId>
      <artifactId>spate-store-client</artifactId>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
    <dependency>
      <groupId>io.prometheus</groupId>
      <artifactId>prometheus-metrics-exposition-textformats</artifactId>
      <version>1.4.3</version>
    </dependency>
    <dependency>
      <groupId>org.webjars.npm</groupId>
      <artifactId>uplot</artifactId>
      <version>1.6.30</version>
      <scope>runtime</scope>
    </dependency>
    <dependency>
      <groupId>io.spatefs</groupId>
      <artifactId>spate-testing</artifactId>
    </dependency>
  </dependencies>
</project>
