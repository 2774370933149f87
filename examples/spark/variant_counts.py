"""Usage: spark-submit variant_counts.py OUTPUT_URI

Writes synthetic variants as partitioned Parquet, replaces one partition, reads the table back and
writes a summary whose checksums cover every row.
"""

import sys

from pyspark.sql import SparkSession, functions

ROW_COUNT = 5_000_000

output = sys.argv[1]
spark = SparkSession.builder.appName("variant-counts").getOrCreate()
variants = spark.range(ROW_COUNT, numPartitions=40).selectExpr(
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
