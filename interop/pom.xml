<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.spatefs</groupId>
    <artifactId>spate-parent</artifactId>
    <version>0.2.0</version>
  </parent>
  <artifactId>spate-interop</artifactId>
  <description>Tests the shaded Hadoop jar, the mount and the gateway on a real cluster.</description>

  <properties>
    <maven.compiler.release>17</maven.compiler.release>
    <!-- No option of a later JDK, so that -Djvm can name Java 17. -->
    <argLine>-Xmx3g</argLine>
    <!-- Two test JVMs on 32 cores; each has its own cluster. -->
    <forkCount>0.07C</forkCount>
  </properties>

  <dependencies>
    <!-- First, so that the shaded classes take precedence. -->
    <dependency>
      <groupId>io.spatefs</groupId>
      <artifactId>spate-hadoop</artifactId>
      <scope>test</scope>
    </dependency>
    <!-- Only orders the build: the tests run bin/spate. -->
    <dependency>
      <groupId>io.spatefs</groupId>
      <artifactId>spate-cli</artifactId>
      <version>${project.version}</version>
      <type>pom</type>
      <scope>test</scope>
      <exclusions>
        <exclusion>
          <groupId>*</groupId>
          <artifactId>*</artifactId>
        </exclusion>
      </exclusions>
    </dependency>
    <dependency>
      <groupId>org.apache.hadoop</groupId>
      <artifactId>hadoop-common</artifactId>
      <version>${hadoop.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.apache.hadoop</groupId>
      <artifactId>hadoop-common</artifactId>
      <version>${hadoop.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.apache.hadoop</groupId>
      <artifactId>hadoop-hdfs-client</artifactId>
      <version>${hadoop.version}</version>
      <scope>test</scope>
    </dependency>
    <!-- The version that Hadoop's suites are compiled against. -->
    <dependency>
      <groupId>org.assertj</groupId>
      <artifactId>assertj-core</artifactId>
      <version>3.12.2</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.spatefs</groupId>
      <artifactId>spate-testing</artifactId>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <configuration>
          <skipIfEmpty>true</skipIfEmpty>
        </configuration>
      </plugin>
      <plugin>
        <artifactId>maven-failsafe-plugin</artifactId>
        <executions>
          <execution>
            <goals>
              <goal>integration-test</goal>
              <goal>verify</goal>
            </goals>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
