package io.spatefs.bench.report;

import com.google.errorprone.annotations.FormatMethod;
import java.text.NumberFormat;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.DoubleUnaryOperator;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/** Draws the series of a report as an SVG image with three panels on one time axis. */
public final class ReportPlot {
  private static final int WIDTH = 900;
  private static final int HEIGHT = 630;
  private static final int LEFT = 80;
  private static final int RIGHT = 870;
  private static final int FIRST_PANEL_TOP = 35;
  private static final int PANEL_HEIGHT = 150;
  private static final int PANEL_SPACING = 200;
  private static final int LEGEND_SPACING = 90;
  private static final double MIN_MILLIS = 0.1;
  private static final List<String> COLORS = List.of("#0072b2", "#d55e00");

  private record Line(String label, double[] values) {}

  private final List<Report.Second> series;
  private final StringBuilder svg = new StringBuilder();
  private int panelTop = FIRST_PANEL_TOP;

  private ReportPlot(List<Report.Second> series) {
    this.series = series;
  }

  public static String drawSvg(Report report) {
    List<Report.Second> series =
        report.series().reversed().stream()
            .dropWhile(second -> second.scheduledCount() == 0)
            .toList()
            .reversed();
    if (series.size() < 2) {
      throw new IllegalArgumentException(
          "the report has " + series.size() + " seconds of load; a plot needs at least 2");
    }
    return new ReportPlot(series).drawImage();
  }

  private String drawImage() {
    append(
        "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 %d %d' font-family='sans-serif' font-size='13'>",
        WIDTH, HEIGHT);
    append("<rect width='%d' height='%d' fill='white'/>", WIDTH, HEIGHT);
    drawLinearPanel(
        "Operations per second",
        List.of(
            createLine("offered", Report.Second::scheduledCount),
            createLine("completed", Report.Second::completedCount)));
    drawLinearPanel("Namenode instances", List.of(createLine("", Report.Second::instanceCount)));
    drawLogarithmicPanel(
        "p99 latency of each second (ms)",
        List.of(
            createLine("reads", Report.Second::readP99Ms),
            createLine("writes", Report.Second::writeP99Ms)));
    int step = (int) computeTickStep(series.size() / 2.0);
    for (int second = 0; second < series.size(); second += step) {
      append(
          "<text x='%.1f' y='%d' text-anchor='middle'>%d s</text>",
          toX(second), HEIGHT - 22, second);
    }
    return svg.append("</svg>\n").toString();
  }

  private Line createLine(String label, ToDoubleFunction<Report.Second> getValue) {
    return new Line(label, series.stream().mapToDouble(getValue).toArray());
  }

  private void drawLinearPanel(String title, List<Line> lines) {
    double step = computeTickStep(findMax(lines));
    double max = Math.ceil(findMax(lines) / step) * step;
    drawPanel(
        title,
        lines,
        DoubleStream.iterate(0, tick -> tick <= max, tick -> tick + step),
        value -> value / max);
  }

  private void drawLogarithmicPanel(String title, List<Line> lines) {
    int decadeCount = (int) Math.ceil(Math.log10(findMax(lines) / MIN_MILLIS));
    drawPanel(
        title,
        lines,
        IntStream.rangeClosed(0, decadeCount)
            .mapToDouble(decade -> MIN_MILLIS * Math.pow(10, decade)),
        value -> Math.log10(value / MIN_MILLIS) / decadeCount);
  }

  /** Draws a panel whose {@code scale} maps values to 0 at its bottom and 1 at its top. */
  private void drawPanel(
      String title, List<Line> lines, DoubleStream ticks, DoubleUnaryOperator scale) {
    DoubleUnaryOperator toY =
        value -> panelTop + PANEL_HEIGHT * (1 - Math.clamp(scale.applyAsDouble(value), 0, 1));
    append("<text x='%d' y='%d' font-weight='bold'>%s</text>", LEFT, panelTop - 12, title);
    ticks.forEach(
        tick -> {
          double y = toY.applyAsDouble(tick);
          append("<path d='M%d %.1fH%d' stroke='#ddd'/>", LEFT, y, RIGHT);
          append(
              "<text x='%d' y='%.1f' text-anchor='end'>%s</text>",
              LEFT - 8, y + 4, NumberFormat.getInstance(Locale.US).format(tick));
        });
    for (int index = 0; index < lines.size(); index++) {
      Line line = lines.get(index);
      String points =
          IntStream.range(0, series.size())
              .mapToObj(
                  second ->
                      String.format(
                          Locale.ROOT,
                          "%.1f,%.1f",
                          toX(second),
                          toY.applyAsDouble(line.values[second])))
              .collect(Collectors.joining(" "));
      append(
          "<polyline fill='none' stroke='%s' stroke-width='1.5' points='%s'/>",
          COLORS.get(index), points);
      append(
          "<text x='%d' y='%d' text-anchor='end' fill='%s'>%s</text>",
          RIGHT - (lines.size() - 1 - index) * LEGEND_SPACING,
          panelTop - 12,
          COLORS.get(index),
          line.label);
    }
    panelTop += PANEL_SPACING;
  }

  private double toX(int second) {
    return LEFT + (double) (RIGHT - LEFT) * second / (series.size() - 1);
  }

  private static double findMax(List<Line> lines) {
    return lines.stream()
        .flatMapToDouble(line -> Arrays.stream(line.values))
        .filter(Double::isFinite)
        .reduce(1, Math::max);
  }

  /** Returns 1, 2 or 5 times a power of ten that divides {@code range} into at most 6 parts. */
  private static double computeTickStep(double range) {
    return DoubleStream.iterate(1, power -> power * 10)
        .flatMap(power -> DoubleStream.of(power, 2 * power, 5 * power))
        .filter(step -> range / step <= 6)
        .findFirst()
        .orElseThrow();
  }

  @FormatMethod
  private void append(String format, Object... arguments) {
    svg.append(String.format(Locale.ROOT, format, arguments)).append('\n');
  }
}
