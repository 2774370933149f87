package io.spatefs.cli.fs;

import io.spatefs.protocol.wire.Attributes;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** File modes in the notations of {@code chmod} and {@code ls -l}. */
final class Modes {
  private static final String CLAUSE = "[ugoa]*([-+=]([ugo]|[rwxXst]*))+";
  private static final Pattern SYMBOLIC = Pattern.compile(CLAUSE + "(," + CLAUSE + ")*");
  private static final Pattern ACTION = Pattern.compile("([-+=])([^-+=]*)");
  private static final int ALL_BITS = 07777;
  private static final int SET_ID_BITS = 06000;
  private static final int UMASK = 022;

  private Modes() {}

  /** Returns {@code mode} after an octal or symbolic {@code expression}. */
  static int applyExpression(String expression, int mode, boolean directory) {
    // As in coreutils, a directory loses these bits only by "-s" or by five octal digits.
    int keptMask = directory ? SET_ID_BITS : 0;
    if (expression.matches("0*[0-7]{1,4}")) {
      return Integer.parseInt(expression, 8) | (expression.length() < 5 ? mode & keptMask : 0);
    }
    if (!SYMBOLIC.matcher(expression).matches()) {
      throw new IllegalArgumentException(
          "mode is '"
              + expression
              + "'; expected octal, such as 640, or symbolic, such as u+x,go-w");
    }
    int result = mode;
    for (String clause : expression.split(",")) {
      int classBits =
          clause
              .chars()
              .takeWhile(Character::isLetter)
              .map(Modes::getClassBits)
              .reduce(0, (left, right) -> left | right);
      for (Matcher action = ACTION.matcher(clause); action.find(); ) {
        int bits = 0;
        for (int index = 0; index < action.group(2).length(); index++) {
          bits |= getPermissionBits(action.group(2).charAt(index), result, directory);
        }
        bits &= classBits == 0 ? ALL_BITS & ~UMASK : classBits;
        result =
            switch (action.group(1)) {
              case "+" -> result | bits;
              case "-" -> result & ~bits;
              default -> (classBits == 0 ? 0 : result & ~classBits) | bits | (result & keptMask);
            };
      }
    }
    return result;
  }

  private static int getClassBits(int letter) {
    return switch (letter) {
      case 'u' -> 04700;
      case 'g' -> 02070;
      case 'o' -> 01007;
      default -> ALL_BITS;
    };
  }

  private static int getPermissionBits(char letter, int mode, boolean directory) {
    return switch (letter) {
      case 'r' -> 0444;
      case 'w' -> 0222;
      case 'x' -> 0111;
      case 'X' -> directory || (mode & 0111) != 0 ? 0111 : 0;
      case 's' -> SET_ID_BITS;
      case 't' -> 01000;
      default -> ((mode >> (3 * "ogu".indexOf(letter))) & 7) * 0111;
    };
  }

  /** Returns the type and mode as in {@code drwxr-xr-x}. */
  static String formatMode(Attributes attributes) {
    char[] text = "-rwxrwxrwx".toCharArray();
    text[0] = "-dlpscb".charAt(attributes.getTypeValue());
    for (int index = 0; index < 9; index++) {
      if ((attributes.getMode() & (0400 >> index)) == 0) {
        text[index + 1] = '-';
      }
    }
    for (int index = 0; index < 3; index++) {
      if ((attributes.getMode() & (04000 >> index)) != 0) {
        int executeIndex = 3 * index + 3;
        text[executeIndex] = (text[executeIndex] == 'x' ? "sst" : "SST").charAt(index);
      }
    }
    return new String(text);
  }
}
