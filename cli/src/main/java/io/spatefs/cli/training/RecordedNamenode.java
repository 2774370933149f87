package io.spatefs.cli.training;

import io.spatefs.namenode.NamenodeMain;
import java.io.IOException;
import java.io.OutputStream;

/** A namenode that exits at the end of its standard input, so it never outlives its parent. */
public final class RecordedNamenode {
  private RecordedNamenode() {}

  public static void main(String[] arguments) throws IOException {
    NamenodeMain.main(arguments);
    System.in.transferTo(OutputStream.nullOutputStream());
    System.exit(0);
  }
}
