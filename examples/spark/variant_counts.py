"""Usage: spark-submit variant_counts.py INPUT_URI OUTPUT_URI

Streams the positions in INPUT_URI/*/*.txt into a table, with a checkpoint after every file.
Then writes them as variants in partitioned Parquet, replaces one partition, reads the result
back and writes a summary whose checksums cover every row.
"""

import sys

from pyspark.sql import SparkSession, functions

ROW_COUNT = 5_000_000

source, output = sys.argv[1:]
spark = SparkSession.builder.appName("variant-counts").getOrCreate()
# The second run recovers from the checkpoint, and must add no row.
for _ in range(2):
    (
        spark.readStream.option("maxFilesPerTrigger", 1)
        .text(f"{source}/*/*.txt")
        .selectExpr("cast(value AS bigint) AS id")
        .writeStream.option("checkpointLocation", f"{output}/checkpoint")
        .trigger(availableNow=True)
        .start(f"{output}/positions", format="parquet")
        .awaitTermination()
    )
positions = spark.read.parquet(f"{output}/positions")
listed = spark.read.option("recursiveFileLookup", True).text(source)
row_counts = (positions.count(), listed.count())
assert row_counts == (ROW_COUNT, ROW_COUNT), f"row_counts is {row_counts}; expected {ROW_COUNT}"

variants = positions.repartition(40).selectExpr(
    "concat('chr', id % 24 + 1) AS chromosome",
    "id AS position",
    "pmod(xxhash64(id), 100) AS quality",
)
variants.write.partitionBy("chromosome").parquet(f"{output}/variants")
(
    variants.where("chromosome = 'chr1' AND quality >= 30")
    .write.mode("overwrite")
    .option("partitionOverwriteMode", "dynamic")
    .partitionBy("chromosome")
    .parquet(f"{output}/variants")
)
(
    spark.read.parquet(f"{output}/variants")
    .groupBy("chromosome")
    .agg(functions.count("*"), functions.bit_xor(functions.xxhash64("position", "quality")))
    .repartition(1)
    .sortWithinPartitions("chromosome")
    .write.csv(f"{output}/summary")
)
spark.stop()
