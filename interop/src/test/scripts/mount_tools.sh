#!/bin/bash
# Usage: mount_tools.sh LOCAL_DIRECTORY MOUNTED_DIRECTORY
# Runs the same commands in both, and compares the results.
set -euxo pipefail
local_directory=$1/tools
mounted_directory=$2
export GIT_CONFIG_GLOBAL=/dev/null GIT_{AUTHOR,COMMITTER}_{NAME=test,EMAIL=test@example.org}

run_coreutils() {
  mkdir -p tree/a/b tree/empty
  seq 200000 >tree/numbers
  for index in $(seq 40); do echo "line $index" >>tree/log; done
  sort -r -o tree/sorted tree/numbers
  split -n l/5 tree/numbers tree/a/b/part-
  printf patch | dd of=tree/sorted bs=1 seek=1000 conv=notrunc status=none
  truncate -s 5000 tree/a/b/part-aa
  truncate -s 3M tree/sparse
  sed -i s/line/row/ tree/log
  mv tree/a/b/part-ab tree/a/b/part-ac
  ln -s a/b tree/link
  ln -s missing tree/dangling
  cp -r tree/link/ tree/copy
  install -m 750 /bin/true tree/true
  tree/true
  chmod 444 tree/numbers
  rm -r tree/copy/part-ae
  find tree -exec touch -h -d '2020-02-03 04:05:06' {} +
}

describe_tree() (
  cd "$1"
  find . -printf '%p %y %m %T@ %l\n' | sort
  find . -type f -exec md5sum {} + | sort
)

for directory in "$local_directory" "$mounted_directory"; do
  mkdir "$directory"
  cd "$directory"
  run_coreutils
done

compare_tree() {
  diff <(describe_tree "$local_directory/tree") <(describe_tree "$1")
}

# Each call waits for several requests, so independent tools run concurrently.
(
  cp -a tree cp
  compare_tree cp
) &
cp_pid=$!
(
  rsync -a "$local_directory/tree/" rsync
  test -z "$(rsync -aic --delete "$local_directory/tree/" rsync)"
  compare_tree rsync
) &
rsync_pid=$!
compare_tree tree
tar -C tree -cSzf tree.tgz .
(
  mkdir tar
  tar -C tar -xpzf tree.tgz
  compare_tree tar
) &
tar_pid=$!
wait "$cp_pid"

cd tree
git init -q -b main --template=
git add .
git commit -qm first
git checkout -qb topic
git mv log renamed
echo more >>renamed
git commit -qam second
git checkout -q main
git diff-files --quiet
git merge -q topic
git gc -q
git fsck --strict
git clone -q --template= . ../clone
cmp renamed ../clone/renamed
test -z "$(git -C ../clone status --porcelain)"

wait "$rsync_pid"
wait "$tar_pid"
cd /
printf '%s\0' "$mounted_directory"/* | xargs -0 -n 1 -P 0 rm -rf
rmdir "$mounted_directory"
test ! -e "$mounted_directory"
echo passed
