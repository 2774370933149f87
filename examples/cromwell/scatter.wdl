version 1.0

# Splits reads into shards, counts each shard's prefixes into one file per first base, and merges them.
workflow scatter_counts {
  call split
  scatter (shard in split.shards) {
    call count { input: shard = shard }
  }
  call merge { input: tables = flatten(count.tables) }
  output {
    Int shard_count = length(split.shards)
    Int table_count = length(flatten(count.tables))
    Array[Int] read_counts = count.read_count
    Array[String] totals = merge.totals
  }
}

task split {
  command <<<
    seq 100000 | tr 0-9 ACGTACGTAC | split -d -n r/12 --additional-suffix .reads
  >>>
  output {
    Array[File] shards = glob("*.reads")
  }
}

task count {
  input {
    File shard
  }
  command <<<
    cut -c -2 '~{shard}' | sort | uniq -c | awk '{ print >(substr($2, 1, 1) ".counts") }'
    wc -l <'~{shard}'
  >>>
  output {
    Array[File] tables = glob("*.counts")
    Int read_count = read_int(stdout())
  }
}

task merge {
  input {
    Array[File] tables
  }
  command <<<
    awk '{ total[$2] += $1 } END { for (key in total) print key, total[key] }' ~{sep=" " tables} | sort
  >>>
  output {
    Array[String] totals = read_lines(stdout())
  }
}
