package io.spatefs.chaos.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RenameSequenceTest {
  private final RenameSequence sequence = new RenameSequence();

  private boolean observeName(int number, boolean found) {
    return sequence.checkObservation(sequence.getLowerBound(), number, found);
  }

  @Test
  void rejectsTheOldNameAfterTheNewOne() {
    sequence.beginRename();
    assertThat(observeName(0, true)).isTrue();
    assertThat(observeName(1, true)).isTrue();
    assertThat(observeName(0, true)).isFalse();
  }

  @Test
  void rejectsMissingBothNames() {
    sequence.beginRename();
    assertThat(observeName(1, false)).isTrue();
    assertThat(observeName(0, false)).isTrue();
    assertThat(observeName(1, false)).isFalse();
  }

  @Test
  void acceptsTheOldNameOnlyFromAConcurrentRead() {
    sequence.beginRename();
    sequence.completeRename();
    assertThat(sequence.checkObservation(0, 0, true)).isTrue();
    assertThat(observeName(0, true)).isFalse();
  }
}
