package io.spatefs.integration;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideOutsideOfPackages;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.properties.HasName;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Maven exposes every transitive dependency; these rules say which of them a module may use. */
class ModuleBoundaryTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .withImportOption(location -> !location.contains("-tests.jar"))
          .importPackages("io.spatefs");

  @ParameterizedTest
  @CsvSource({
    "protocol, protocol",
    "client, protocol",
    "store, protocol",
    "namenode, protocol store",
    "platform, protocol store client",
    "platform.invoker, protocol platform",
    "coordinator, protocol platform",
    "observability, protocol store",
    "fuse, protocol client observability",
    "gateway, protocol client",
    "admin, protocol store client synthetic",
    "bench, protocol client platform synthetic",
    "cli, protocol store client namenode platform coordinator observability fuse gateway admin"
  })
  void moduleUsesOnlyAllowedModules(String module, String allowedModules) {
    String[] allowedPackages =
        Stream.of((module + " " + allowedModules).split(" "))
            .map(name -> "io.spatefs." + name + "..")
            .toArray(String[]::new);
    noClasses()
        .that()
        .resideInAPackage(allowedPackages[0])
        .should()
        .dependOnClassesThat(
            resideInAPackage("io.spatefs..").and(resideOutsideOfPackages(allowedPackages)))
        .check(CLASSES);
  }

  /** Each package of the namenode may use only those that are listed before it. */
  @Test
  void namenodePackagesDependInOneDirection() {
    List<String> layers =
        List.of(
            "wait",
            "error",
            "content",
            "load",
            "lease",
            "health",
            "cache",
            "commit",
            "coherence",
            "fragment",
            "grant",
            "instance",
            "isolation",
            "partition",
            "ownership",
            "peer",
            "removal",
            "resolve",
            "twophase",
            "txn",
            "exec",
            "ops.entry",
            "ops.subtree",
            "ops.namespace",
            "ops.file",
            "ops.lock",
            "ops.trash",
            "ops.collection",
            "ops",
            "procedure",
            "frontend");
    for (int index = 0; index < layers.size(); index++) {
      requireNamenodeDependencies(layers.get(index), layers.subList(0, index));
    }
  }

  @Test
  void mountPackagesHaveNoCycles() {
    slices().matching("io.spatefs.fuse.(*)..").should().beFreeOfCycles().check(CLASSES);
  }

  @Test
  void operationsSeeOnlyTheirTransactionAndValues() {
    noClasses()
        .that()
        .resideInAPackage("io.spatefs.namenode.ops..")
        .should()
        .dependOnClassesThat(
            resideInAPackage("io.spatefs.namenode..")
                .and(resideOutsideOfPackages("..ops..", "..content", "..error"))
                .and(
                    DescribedPredicate.not(
                        HasName.Predicates.nameMatching(
                            ".*\\.(Transaction|DirectoryReads.*|StoreReads|EntryLocks|PeerCalls|RemoteSteps|LoadHints|"
                                + "Operation|WriteSet|Name|Page|CachedEntry|PeerClient|RemovalRules)"))))
        .check(CLASSES);
  }

  private static void requireNamenodeDependencies(String layer, List<String> lowerLayers) {
    String[] allowedPackages =
        Stream.concat(Stream.of(layer), lowerLayers.stream())
            .map(name -> "io.spatefs.namenode." + name)
            .toArray(String[]::new);
    noClasses()
        .that()
        .resideInAPackage(allowedPackages[0])
        .should()
        .dependOnClassesThat(
            resideInAPackage("io.spatefs.namenode..")
                .and(resideOutsideOfPackages(allowedPackages))
                .and(DescribedPredicate.not(JavaClass.Predicates.simpleName("NamenodeOptions"))))
        .check(CLASSES);
  }

  @Test
  void onlyStoreKnowsOfReplication() {
    noClasses()
        .that()
        .resideOutsideOfPackage("io.spatefs.store..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("com.alipay..", "io.spatefs.store.raft..", "io.spatefs.store.replica..")
        .check(CLASSES);
  }

  @Test
  void historyCheckerSharesNoCodeWithNamenode() {
    noClasses()
        .that()
        .resideInAPackage("io.spatefs.chaos..")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("io.spatefs.namenode..")
        .check(CLASSES);
  }

  /** The simulator can replay a seed only if time and randomness come from the event loop. */
  @Test
  void protocolLogicIsDeterministic() {
    noClasses()
        .that()
        .resideInAnyPackage(
            "io.spatefs.namenode..", "io.spatefs.coordinator..", "io.spatefs.client.core..")
        .should()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .orShould()
        .callMethod(Instant.class, "now")
        .orShould()
        .callMethod(Math.class, "random")
        .orShould()
        .callMethod(ThreadLocalRandom.class, "current")
        .check(CLASSES);
  }
}
