package io.spatefs.client.content;

import io.spatefs.client.SpateClient;
import io.spatefs.client.SpateException;
import io.spatefs.client.core.LruMap;
import io.spatefs.protocol.ExtentMap;
import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.config.Settings;
import io.spatefs.protocol.wire.ExtentPage;
import io.spatefs.protocol.wire.PageReference;
import java.util.Collections;
import java.util.Map;

/**
 * Decides which files keep their bytes in the metadata store, and caches the immutable pages that
 * hold such bytes across opens. Thread-safe. See journal/small-files.md.
 */
final class InlineFiles {
  /** About 16 MiB at most. */
  private static final int MAX_CACHED_PAGE_COUNT = 4096;

  private final int maxSize;
  private final Map<PageReference, ExtentPage> cachedPages =
      Collections.synchronizedMap(new LruMap<>(MAX_CACHED_PAGE_COUNT));

  InlineFiles(Settings settings) {
    maxSize = settings.getInt(Setting.CONTENT_INLINE_MAX, 0, ExtentMap.MAX_INLINE_FILE_SIZE);
  }

  boolean canInline(long size) {
    return size <= maxSize;
  }

  ExtentPage readPage(SpateClient client, PageReference reference) throws SpateException {
    ExtentPage page = cachedPages.get(reference);
    if (page == null) {
      page = ContentCalls.readPage(client, reference);
      if (reference.getInlineBytes() == reference.getDataBytes()) {
        cachedPages.put(reference, page);
      }
    }
    return page;
  }
}
