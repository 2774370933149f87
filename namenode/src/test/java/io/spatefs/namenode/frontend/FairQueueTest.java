package io.spatefs.namenode.frontend;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class FairQueueTest {
  private final FairQueue<String> queue = new FairQueue<>();

  @Test
  void servesConnectionsAndTheirSessionsInTurn() {
    queue.offer("shared", 1, "heavy 1", 10);
    queue.offer("shared", 1, "heavy 2", 10);
    queue.offer("shared", 2, "idle session", 10);
    queue.offer("own", 3, "idle connection", 10);

    assertThat(List.of(queue.remove(), queue.remove(), queue.remove(), queue.remove()))
        .containsExactly("heavy 1", "idle connection", "idle session", "heavy 2");
    assertThat(queue.size()).isZero();
  }

  @Test
  void fullQueueAcceptsConcurrentItemsOfIdleSenders() {
    for (int index = 0; index < 20; index++) {
      queue.offer("relay", 1, "", 20);
    }
    for (int index = 0; index < 3; index++) {
      assertThat(queue.offer("own", 2, "", 20)).isTrue();
      assertThat(queue.offer("relay", 3, "", 20)).isTrue();
      assertThat(queue.offer("relay", 1, "", 20)).isFalse();
    }
  }

  @Test
  void sessionIsIdleOnlyBesideSessionsWithManyItems() {
    for (int index = 0; index < 40; index++) {
      queue.offer("relay", 1, "", 100);
    }
    assertThat(queue.isIdle("relay", 1)).isFalse();
    assertThat(queue.isIdle("relay", 2)).isTrue();
    assertThat(queue.isIdle("own", 3)).isTrue();

    for (int sessionId = 10; sessionId < 20; sessionId++) {
      queue.offer("relay", sessionId, "", 100);
    }
    assertThat(queue.isIdle("own", 3)).isFalse();
    for (int index = 0; index < 11; index++) {
      queue.remove();
    }
    assertThat(queue.isIdle("own", 3)).isTrue();
  }

  @Test
  void refusesHeavySendersFirstAndStaysBounded() {
    assertThat(queue.offer("heavy", 1, "", 2)).isTrue();
    assertThat(queue.offer("heavy", 1, "", 2)).isTrue();

    assertThat(queue.offer("heavy", 1, "", 2)).isFalse();
    assertThat(queue.offer("idle 1", 2, "", 2)).isTrue();
    assertThat(queue.offer("idle 2", 3, "", 2)).isTrue();
    assertThat(queue.offer("idle 3", 4, "", 2)).isFalse();
  }
}
