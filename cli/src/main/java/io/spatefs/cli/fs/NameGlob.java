package io.spatefs.cli.fs;

import io.spatefs.protocol.FileNames;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import java.util.stream.Collectors;

/** A pattern of {@code fnmatch}, with {@code *}, {@code ?}, brackets and backslashes. */
final class NameGlob {
  private static final Pattern TOKEN =
      Pattern.compile("\\\\.|\\[[!^]?+\\]?+(?:\\[:[a-z]+:\\]|\\\\.|[^\\]])*+\\]|.", Pattern.DOTALL);
  private static final Pattern BRACKET_TOKEN =
      Pattern.compile("\\[:([a-z])([a-z]+):\\]|(?<=.)(-)(?=.)|\\\\?(.)", Pattern.DOTALL);

  private NameGlob() {}

  /** Throws {@link IllegalArgumentException} for a malformed bracket expression. */
  static Predicate<String> compileGlob(String glob, boolean ignoreCase) {
    List<StringBuilder> segments = new ArrayList<>(List.of(new StringBuilder()));
    for (String token :
        TOKEN.matcher(collapseEscapes(glob)).results().map(MatchResult::group).toList()) {
      if (token.equals("*")) {
        segments.add(new StringBuilder());
      } else {
        segments.getLast().append(translateToken(token));
      }
    }
    // A segment between two stars takes its first match, so no pattern needs exponential time.
    StringBuilder regex = new StringBuilder(segments.getFirst());
    for (int index = 1; index < segments.size(); index++) {
      StringBuilder segment = segments.get(index);
      regex.append(index < segments.size() - 1 ? "(?>.*?" + segment + ")" : ".*" + segment);
    }
    int caseFlags = ignoreCase ? Pattern.CASE_INSENSITIVE | Pattern.UNICODE_CASE : 0;
    try {
      Pattern pattern = Pattern.compile(regex.toString(), Pattern.DOTALL | caseFlags);
      return name -> pattern.matcher(collapseEscapes(name)).matches();
    } catch (PatternSyntaxException e) {
      throw new IllegalArgumentException(
          "the pattern '" + glob + "' is invalid: " + e.getDescription(), e);
    }
  }

  /** Replaces the escape of each byte that is not UTF-8 by a lone surrogate, which no name has. */
  private static String collapseEscapes(String text) {
    if (text.indexOf(FileNames.ESCAPE) < 0) {
      return text;
    }
    StringBuilder collapsed = new StringBuilder();
    int index = 0;
    while (index < text.length()) {
      int value = text.charAt(index) == FileNames.ESCAPE ? FileNames.decodeEscape(text, index) : -1;
      collapsed.append(
          value < 0 ? text.charAt(index) : (char) (Character.MIN_LOW_SURROGATE + value));
      index += value < 0 ? 1 : FileNames.ESCAPE_LENGTH;
    }
    return collapsed.toString();
  }

  private static String translateToken(String token) {
    if (token.equals("?")) {
      return ".";
    }
    if (token.length() == 1 || token.charAt(0) != '[') {
      return quoteCharacter(token.codePointBefore(token.length()));
    }
    boolean negated = token.charAt(1) == '!' || token.charAt(1) == '^';
    return BRACKET_TOKEN
        .matcher(token.substring(negated ? 2 : 1, token.length() - 1))
        .results()
        .map(NameGlob::translateBracketToken)
        .collect(Collectors.joining("", negated ? "[^" : "[", "]"));
  }

  private static String translateBracketToken(MatchResult token) {
    if (token.group(1) != null) {
      String name = token.group(1).toUpperCase(Locale.ROOT) + token.group(2);
      // Without the prefix Is, a class has only ASCII characters.
      return switch (name) {
        case "Digit", "Punct" -> "\\p{" + name + "}";
        case "Xdigit" -> "\\p{XDigit}";
        default -> "\\p{Is" + name + "}";
      };
    }
    return token.group(3) != null ? "-" : quoteCharacter(token.group(4).codePointAt(0));
  }

  private static String quoteCharacter(int codePoint) {
    return "\\x{" + Integer.toHexString(codePoint) + "}";
  }
}
