package io.spatefs.gateway;

import static java.net.HttpURLConnection.HTTP_CREATED;
import static java.net.HttpURLConnection.HTTP_OK;

import com.google.protobuf.ByteString;
import io.spatefs.client.DirectoryEntry;
import io.spatefs.client.OperationFailedException;
import io.spatefs.client.Requests;
import io.spatefs.client.SpateClient;
import io.spatefs.client.content.ContentStreams;
import io.spatefs.client.content.FileContents;
import io.spatefs.client.content.OpenFile;
import io.spatefs.client.hdfs.HdfsOperations;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.ListingPage;
import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/** Executes one authenticated request. */
final class WebHdfsCall {
  private final WebHdfsRequest request;
  private final WebHdfsResponse response;
  private final FileContents contents;
  private final SpateClient client;
  private final HdfsOperations operations;
  private final SpatePath path;

  WebHdfsCall(WebHdfsRequest request, WebHdfsResponse response, FileContents contents) {
    this.request = request;
    this.response = response;
    this.contents = contents;
    client = contents.getClient();
    operations = new HdfsOperations(contents);
    path = request.getPath();
  }

  void execute() throws IOException {
    switch (request.getOperation()) {
      case "GET GETFILESTATUS", "GET GETFILELINKSTATUS" ->
          response.sendJson(
              "FileStatus",
              FileStatusJson.fromEntry(new DirectoryEntry("", client.stat(path.toString()))));
      case "GET LISTSTATUS" ->
          response.streamJson(
              "FileStatuses", wrapStatuses(operations.list(path, FileStatusJson::fromEntry)));
      case "GET LISTSTATUS_BATCH" -> sendListingPage();
      case "GET GETCONTENTSUMMARY" -> sendContentSummary();
      case "GET GETHOMEDIRECTORY" ->
          response.sendJson("Path", "/user/" + client.getPrincipal().user());
      case "GET GETLINKTARGET" -> response.sendJson("Path", client.readSymlink(path.toString()));
      case "GET OPEN" -> downloadFile();
      case "PUT CREATE" -> uploadFile(true);
      case "POST APPEND" -> uploadFile(false);
      case "PUT RENAME" -> renameEntry();
      case "DELETE DELETE" ->
          response.sendJson("boolean", operations.delete(path, request.getBoolean("recursive")));
      case "PUT MKDIRS" -> {
        operations.mkdirs(path, request.getPermission("755"));
        response.sendJson("boolean", true);
      }
      case "POST TRUNCATE" -> {
        operations.truncate(path, request.getLong("newlength", -1, 0));
        response.sendJson("boolean", true);
      }
      case "PUT CREATESYMLINK" ->
          executeMutation(Requests.createSymlink(path, request.getString("destination")));
      case "PUT SETPERMISSION" ->
          executeMutation(
              Requests.setAttributes(path)
                  .setMode(request.getPermission(request.getString("permission"))));
      case "PUT SETOWNER" -> {
        operations.setOwner(path, request.findString("owner"), request.findString("group"));
        response.sendEmpty(HTTP_OK);
      }
      case "PUT SETTIMES" -> {
        operations.setMtime(path, request.getLong("modificationtime", -1, -1));
        response.sendEmpty(HTTP_OK);
      }
      default ->
          throw new UnsupportedOperationException(request.getOperation() + " is not supported");
    }
  }

  private void executeMutation(ClientRequest.Builder mutation) throws IOException {
    contents.executeMutation(mutation);
    response.sendEmpty(HTTP_OK);
  }

  private void renameEntry() throws IOException {
    SpatePath destination = SpatePath.parse(request.getString("destination"));
    String options =
        request.getMatching("renameoptions", "", "(?i)|NONE|OVERWRITE", "NONE or OVERWRITE");
    if (options.isEmpty()) {
      response.sendJson("boolean", operations.rename(path, destination));
    } else {
      executeMutation(Requests.rename(path, destination, options.equalsIgnoreCase("OVERWRITE")));
    }
  }

  private void sendListingPage() throws IOException {
    ByteString startAfter =
        ByteString.copyFromUtf8(Objects.requireNonNullElse(request.findString("startafter"), ""));
    List<DirectoryEntry> entries;
    boolean hasMore = false;
    try {
      ListingPage page =
          ListingPage.parseFrom(
              client
                  .execute(
                      Requests.list(path, Requests.DEFAULT_PAGE_SIZE).setStartAfter(startAfter))
                  .getPage());
      entries =
          IntStream.range(0, page.getNamesCount())
              .mapToObj(index -> DirectoryEntry.decode(page, index))
              .toList();
      hasMore = page.getHasMore();
    } catch (OperationFailedException e) {
      entries = List.of(operations.getFileEntry(path, e));
    }
    response.sendJson(
        "DirectoryListing",
        Map.of(
            "partialListing",
            Map.of(
                "FileStatuses",
                wrapStatuses(entries.stream().map(FileStatusJson::fromEntry).iterator())),
            "remainingEntries",
            hasMore ? 1 : 0));
  }

  private void sendContentSummary() throws IOException {
    HdfsOperations.Summary summary = operations.summarize(path);
    response.sendJson(
        "ContentSummary",
        Map.of(
            "directoryCount",
            summary.directoryCount(),
            "fileCount",
            summary.fileCount(),
            "length",
            summary.length(),
            "spaceConsumed",
            summary.length(),
            "quota",
            -1,
            "spaceQuota",
            -1));
  }

  private void downloadFile() throws IOException {
    if (request.getBoolean("noredirect") && !request.hasData()) {
      sendDataUrl();
      return;
    }
    long offset = request.getLong("offset", 0, 0);
    try (OpenFile file = contents.openForRead(path.toString())) {
      if (offset > file.getSize()) {
        throw new IllegalArgumentException(
            "offset is " + offset + "; the file has " + file.getSize() + " bytes");
      }
      long length = Math.min(request.getLong("length", Long.MAX_VALUE, 0), file.getSize() - offset);
      ContentStreams.copyRange(file, offset, offset + length, response.startDownload(length));
    }
  }

  private void uploadFile(boolean create) throws IOException {
    if (!request.hasData()) {
      sendDataUrl();
      return;
    }
    OpenFile file =
        create
            ? operations.create(
                path,
                request.getPermission("644"),
                request.getBoolean("overwrite"),
                Requests.DEFAULT_DIRECTORY_MODE)
            : contents.openForWrite(path.toString());
    ContentStreams.appendAndClose(request.getBody(), file);
    response.sendEmpty(create ? HTTP_CREATED : HTTP_OK);
  }

  private void sendDataUrl() throws IOException {
    if (request.getBoolean("noredirect")) {
      response.sendJson("Location", request.getDataUrl());
    } else {
      response.sendRedirect(request.getDataUrl());
    }
  }

  private static Map<String, Object> wrapStatuses(Iterator<FileStatusJson> statuses) {
    return Map.of("FileStatus", statuses);
  }
}
