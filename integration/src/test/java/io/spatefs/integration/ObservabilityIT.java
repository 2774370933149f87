package io.spatefs.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.security.auth.module.UnixSystem;
import io.spatefs.client.SpateClient;
import io.spatefs.observability.CoordinatorEndpoint;
import io.spatefs.platform.local.LocalCluster;
import io.spatefs.platform.local.Role;
import io.spatefs.platform.local.RoleProcess;
import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.config.Settings;
import io.spatefs.protocol.security.ClusterSecret;
import io.spatefs.protocol.security.Token;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.By;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/** Status, top, metrics, health and the status page, while one directory is under load. */
class ObservabilityIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final String MARKUP_NAME = "<img id=markup src=data:,>";

  private static LocalCluster cluster;
  private static SpateClient client;
  private static BackgroundLoad load;

  @BeforeAll
  static void startLoad() throws IOException {
    cluster = SharedCluster.get();
    client = SharedCluster.connect();
    String path = SharedCluster.createDirectory() + "/" + MARKUP_NAME + "\033[1m/child";
    client.mkdirs(path);
    load = new BackgroundLoad(1, _ -> client.stat(path));
  }

  @AfterAll
  static void stopLoad() throws Exception {
    load.close();
    client.close();
  }

  @Test
  void statusJsonNamesEveryNamenodeProcess() {
    // A stalled machine can start a replacement, which is a process before it is an instance.
    await().atMost(TIMEOUT).untilAsserted(ObservabilityIT::assertStatusNamesEveryProcess);
  }

  private static void assertStatusNamesEveryProcess() throws IOException {
    JsonNode status =
        new ObjectMapper()
            .readTree(Cli.run(cluster, "status", "--json", "--wait=1m").requireOutput());
    assertThat(status.get("instances").findValues("pid"))
        .extracting(JsonNode::asLong)
        .containsExactlyInAnyOrderElementsOf(
            cluster.findNamenodes().stream().map(ProcessHandle::pid).toList());
    assertThat(status.get("shards").findValues("replicas_in_service"))
        .extracting(JsonNode::asInt)
        .containsExactly(3, 3, 3);
  }

  @Test
  void statusReportsGarbageBacklog() throws IOException {
    String directory = SharedCluster.createDirectory();
    Cli.runInProcess(cluster, "trash", "set", directory, "--retention=none").requireOutput();
    String path = directory + "/deleted";
    Cli.runInProcess(cluster, "fs", "put", "pom.xml", path).requireOutput();
    client.delete(path);
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(Cli.runInProcess(cluster, "status").requireOutput())
                    .containsPattern("Backlog: [1-9][0-9,]* garbage records"));
  }

  @Test
  void statusReportsLatencyOfReads() {
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () -> {
              JsonNode status =
                  new ObjectMapper()
                      .readTree(Cli.runInProcess(cluster, "status", "--json").requireOutput());
              assertThat(status.at("/load/read_p99_ms").asDouble()).isPositive();
            });
  }

  @Test
  void topShowsHotDirectoryWithoutControlCharacters() {
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(Cli.runInProcess(cluster, "top", "-n1").requireOutput())
                    .contains("Ready: 3 instances", "DEPLOYMENT", "SHARD", MARKUP_NAME + "?[1m")
                    .containsPattern("BUSIEST USER\n\\d+ +" + client.getPrincipal().user())
                    .containsPattern("BUSIEST HOST\n\\d+ +127"));
  }

  @Test
  void exactlyOneCoordinatorExportsFleetMetrics() {
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(fetchFromAll(Role.COORDINATOR, "/metrics"))
                    .filteredOn(body -> body.contains("spate_reads_total"))
                    .singleElement()
                    .asString()
                    .contains("spate_assigner 1.0", "spate_instances{state=\"active\"} 3.0")
                    .containsPattern("\nspate_reads_total [1-9]")
                    .contains(
                        "spate_replies_total{operation=\"stat\",status=\"ok\"}",
                        "spate_request_seconds_bucket{operation=\"stat\",le=\"0.001\"}")
                    .containsPattern("\nspate_cache_entries [1-9]"));
  }

  @Test
  void storeNodesExportReplicaMetrics() throws Exception {
    assertThat(fetchFromAll(Role.STORE, "/metrics"))
        .hasSize(3)
        .allSatisfy(
            body ->
                assertThat(body)
                    .contains(
                        "spate_replica_in_service{shard=\"1\"} 1.0", "spate_store_commits_total"));
  }

  @Test
  void healthEndpointsReportReadiness() {
    for (Role role : List.of(Role.STORE, Role.COORDINATOR)) {
      for (String path : List.of("/health/live", "/health/ready")) {
        await()
            .atMost(TIMEOUT)
            .untilAsserted(() -> assertThat(fetchFromAll(role, path)).containsOnly("ok\n"));
      }
    }
  }

  @Test
  void pagePlotsLoadAndShowsPathsOnlyToSuperuser() throws IOException {
    Settings settings = cluster.loadSettings();
    ClusterSecret secret = ClusterSecret.read(settings.getPath(Setting.SECRET_FILE));
    Duration lifetime = Duration.ofHours(1);
    ChromeDriver browser = startBrowser();
    try {
      browser.get(CoordinatorEndpoint.findPageUrl(settings).orElseThrow());
      waitForText(browser, "state", "Ready");
      waitForText(browser, "rate", "[1-9]");
      waitForText(browser, "instances", "(?s)(ACTIVE.*){3}");
      assertThat(browser.findElements(By.cssSelector(".chart canvas"))).hasSize(4);
      assertThat(browser.manage().logs().get("browser").getAll()).isEmpty();

      enterToken(browser, secret.issueToken("alice", List.of(), false, lifetime));
      waitForText(browser, "token-error", "not a superuser");
      enterToken(browser, ClusterSecret.generate().issueToken("root", List.of(), true, lifetime));
      waitForText(browser, "token-error", "another cluster");
      assertThat(browser.findElement(By.id("hot_directories")).getText()).doesNotContain("test-");
      assertThat(browser.findElement(By.id("busiest_hosts")).getText()).doesNotContain("127.");

      enterToken(browser, Token.read(settings.getPath(Setting.TOKEN_FILE)));
      waitForText(browser, "hot_directories", Pattern.quote(MARKUP_NAME));
      waitForText(browser, "busiest_hosts", "127\\.0\\.0\\.1");
      assertThat(browser.findElements(By.id("markup"))).isEmpty();
    } finally {
      browser.quit();
    }
  }

  private static List<String> fetchFromAll(Role role, String path) throws Exception {
    int portOffset = cluster.loadSettings().getInt(Setting.HTTP_PORT_OFFSET, 1, 100);
    List<String> bodies = new ArrayList<>();
    try (HttpClient http = HttpClient.newHttpClient()) {
      for (RoleProcess process : cluster.listProcesses(role)) {
        int port = URI.create("//" + process.getAddress()).getPort() + portOffset;
        HttpResponse<String> response =
            http.send(
                HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path)).build(),
                HttpResponse.BodyHandlers.ofString());
        assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
        bodies.add(response.body());
      }
    }
    return bodies;
  }

  private static void enterToken(ChromeDriver browser, Token token) {
    browser.findElement(By.id("token")).clear();
    browser.findElement(By.id("token")).sendKeys(token.encode());
  }

  private static void waitForText(ChromeDriver browser, String id, String pattern) {
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () -> assertThat(browser.findElement(By.id(id)).getText()).containsPattern(pattern));
  }

  /** Names both programs, so that Selenium downloads nothing, and resolves no host name. */
  private static ChromeDriver startBrowser() throws IOException {
    ChromeOptions options =
        new ChromeOptions()
            .setBinary(findProgram("chromium", "chromium-browser", "google-chrome"))
            .addArguments(
                "--headless",
                "--disable-gpu",
                "--disable-quic",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--disable-dev-shm-usage",
                "--no-proxy-server",
                "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1");
    if (new UnixSystem().getUid() == 0) {
      options.addArguments("--no-sandbox");
    }
    return new ChromeDriver(
        new ChromeDriverService.Builder()
            .usingDriverExecutable(findProgram("chromedriver"))
            .build(),
        options);
  }

  /** Skips the test if none of {@code names} is on the PATH, except in CI. */
  private static File findProgram(String... names) {
    Optional<File> program =
        Stream.of(System.getenv("PATH").split(File.pathSeparator))
            .flatMap(directory -> Stream.of(names).map(name -> new File(directory, name)))
            .filter(File::canExecute)
            .findFirst();
    Assumptions.assumeTrue(
        program.isPresent() || System.getenv("CI") != null, names[0] + " is not installed");
    return program.orElseThrow();
  }

  /** /proc has no usable space. */
  @Test
  void statusReportsAFullContentDirectory() throws IOException {
    assertThat(
            Cli.runInProcess(SharedCluster.get(), "status", "--set=content.directory=/proc")
                .requireOutput())
        .contains("content.directory /proc is full");
  }
}
