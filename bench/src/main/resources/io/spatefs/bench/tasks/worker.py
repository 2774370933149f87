"""One worker of the tasks workload. TaskWorker.java starts it; journal/tasks-workload.md has the design.

This process acts as the workflow engine on one mount, and forks a process for each task on another.
It reads a command per line, and answers each with the encoding of an Outcome.
"""

import array
import errno
import itertools
import os
import pwd
import random
import select
import signal
import struct
import sys
import time

# Indexes into TaskWorker.CALL_KINDS.
STAT, LIST, OPEN, READ, CLOSE, CREATE, WRITE, CLOSE_WRITTEN, MKDIR, RENAME, DELETE, SETATTR, LINK = range(13)

HEADER = struct.Struct("=iiii")
KIB = 1024
MAX_FILE_BYTES = 256 * KIB
MAX_LINE_BYTES = 400
MODULE_COUNT = 200
SEARCH_PATH = ("env/lib/python3", "env/lib/python3/lib-dynload", "env/lib/python3/site-packages")
STEP_COUNT = 4
FIRST_POLL_INTERVAL_SECONDS = 0.01
MARKER_CONTENTS = b"0\n"
UNNAMED_ACCOUNT_ID = 60000
# These errors are statements about the namespace. Any other, such as EIO or ENOSPC, is a refusal.
WRONG_ANSWER_ERRNOS = (errno.ENOENT, errno.EEXIST, errno.ENOTEMPTY, errno.ENOTDIR, errno.EISDIR, errno.ELOOP)

get_nanos = time.monotonic_ns


class Outcome:
    """Makes system calls, and collects their times and the wrong answers."""

    def __init__(self):
        self.calls = array.array("q")
        self.wrong_answers = ""
        self.failure = ""
        self.is_aborted = False

    def encode(self):
        parts = (self.calls.tobytes(), os.fsencode(self.wrong_answers), os.fsencode(self.failure))
        return HEADER.pack(*map(len, parts), self.is_aborted) + b"".join(parts)

    def add_encoded(self, encoded):
        call_bytes, wrong_answer_bytes, _, is_aborted = HEADER.unpack_from(encoded)
        text = encoded[HEADER.size + call_bytes :]
        self.calls.frombytes(encoded[HEADER.size : HEADER.size + call_bytes])
        self.wrong_answers += os.fsdecode(text[:wrong_answer_bytes])
        self.failure = self.failure or os.fsdecode(text[wrong_answer_bytes:])
        self.is_aborted |= bool(is_aborted)

    def add_wrong_answer(self, path, description):
        self.wrong_answers += f"{path!r}: {description}\n"

    def run_step(self, step, *arguments):
        """Calls step, and records an OSError that ends it."""
        try:
            step(self, *arguments)
        except OSError as error:
            self.is_aborted = True
            if error.errno in WRONG_ANSWER_ERRNOS:
                self.add_wrong_answer(error.filename, error.strerror)
            else:
                self.failure = str(error)

    def time_call(self, kind, function, *arguments):
        start_nanos = get_nanos()
        try:
            return function(*arguments)
        finally:
            self.calls.extend((kind, start_nanos, get_nanos()))

    def find_size(self, path):
        """Returns st_size, or None if path does not exist."""
        try:
            return self.time_call(STAT, os.stat, path).st_size
        except FileNotFoundError:
            return None

    def check_size(self, path, expected_size):
        size = self.find_size(path)
        if size != expected_size:
            self.add_wrong_answer(path, f"st_size is {size}; expected {expected_size}")

    def check_names(self, path, expected_names):
        names = sorted(self.time_call(LIST, os.listdir, path))
        if names != sorted(expected_names):
            self.add_wrong_answer(path, f"the listing is {names!r:.200}; expected {sorted(expected_names)!r:.200}")

    def check_file(self, path, expected, offset=0):
        """Checks that path has exactly the bytes expected from offset to its end."""
        descriptor = self.time_call(OPEN, os.open, path, os.O_RDONLY)
        try:
            size = self.time_call(STAT, os.fstat, descriptor).st_size
            contents = self.time_call(READ, os.pread, descriptor, len(expected) + 1, offset)
        finally:
            self.time_call(CLOSE, os.close, descriptor)
        if size != offset + len(expected):
            self.add_wrong_answer(path, f"st_size is {size}; expected {offset + len(expected)}")
        elif contents != expected:
            self.add_wrong_answer(path, f"the {len(contents)} bytes read differ from the {len(expected)} written")

    def open_for_writing(self, path, flags):
        return self.time_call(CREATE, os.open, path, os.O_WRONLY | os.O_CREAT | flags, 0o644)

    def write_bytes(self, descriptor, contents):
        while contents:
            contents = contents[self.time_call(WRITE, os.write, descriptor, contents) :]

    def write_file(self, path, contents, flags=os.O_TRUNC):
        descriptor = self.open_for_writing(path, flags)
        try:
            self.write_bytes(descriptor, contents)
        finally:
            self.time_call(CLOSE_WRITTEN, os.close, descriptor)

    def publish_file(self, path, contents):
        self.write_file(path + ".tmp", contents)
        self.time_call(RENAME, os.rename, path + ".tmp", path)


class SharedFiles:
    """The inputs and modules, which every worker derives from the seed. Paths are relative to the root."""

    def __init__(self, seed, workflow_count, inputs_per_workflow, max_file_bytes, zipf_exponent):
        self.max_file_bytes = max_file_bytes
        generator = random.Random(seed)
        self.pool = generator.randbytes(2 * MAX_FILE_BYTES)
        self.workflows = [f"work/workflow-{index}" for index in range(workflow_count)]
        self.inputs = [
            (f"inputs/batch-{index % workflow_count}/sample-{index}", self.draw_range(generator, KIB, MAX_FILE_BYTES))
            for index in range(workflow_count * inputs_per_workflow)
        ]
        self.modules = [
            (generator.randrange(len(SEARCH_PATH)), f"module_{index}.py", self.draw_range(generator, 500, 64 * KIB))
            for index in range(MODULE_COUNT)
        ]
        self.module_names = [name for path_index, name, _ in self.modules if path_index == len(SEARCH_PATH) - 1]
        self.cumulative_weights = list(
            itertools.accumulate(rank**-zipf_exponent for rank in range(1, max(len(self.inputs), MODULE_COUNT) + 1))
        )

    def draw_range(self, generator, min_bytes, max_bytes):
        """Returns a slice of the pool whose length is log-uniform, and then limited to max_file_bytes."""
        offset = generator.randrange(MAX_FILE_BYTES)
        byte_count = int(min_bytes * (max_bytes / min_bytes) ** generator.random())
        return slice(offset, offset + min(byte_count, self.max_file_bytes))

    def draw_skewed(self, generator, population, count):
        return generator.choices(population, cum_weights=self.cumulative_weights[: len(population)], k=count)

    def list_files(self):
        return self.inputs + [(f"{SEARCH_PATH[index]}/{name}", extent) for index, name, extent in self.modules]

    def list_directories(self):
        steps = (f"{workflow}/step-{index}" for workflow in self.workflows for index in range(STEP_COUNT))
        results = (f"{workflow}/results" for workflow in self.workflows)
        return sorted({"logs", *steps, *results, *SEARCH_PATH, *(os.path.dirname(path) for path, _ in self.inputs)})


class Task:
    """The seeded shape and contents of one task. Paths are relative to the root."""

    def __init__(self, name, shared, generator):
        def draw_contents(min_bytes, max_bytes):
            return shared.pool[shared.draw_range(generator, min_bytes, max_bytes)]

        (workflow,) = shared.draw_skewed(generator, shared.workflows, 1)
        self.directory = f"{workflow}/step-{generator.randrange(STEP_COUNT)}/{name}"
        self.result_path = f"{workflow}/results/{name}"
        self.scripts = {"script": draw_contents(200, 4 * KIB), "script.submit": draw_contents(200, 4 * KIB)}
        inputs = shared.draw_skewed(generator, shared.inputs, generator.randint(1, 3))
        self.inputs = {f"input-{index}": entry for index, entry in enumerate(inputs)}
        self.uses_hard_links = generator.random() < 1 / 3
        self.modules = shared.draw_skewed(generator, shared.modules, generator.randint(5, 11))
        self.outputs = {f"output-{index}": draw_contents(200, 128 * KIB) for index in range(generator.randint(1, 3))}
        self.stdout_lines = [draw_contents(40, MAX_LINE_BYTES) for _ in range(len(self.outputs) + 2)]
        self.log_line = draw_contents(40, MAX_LINE_BYTES)

    def list_files(self):
        return [*self.scripts, *self.inputs, *self.outputs, "stdout", "rc"]


class Worker:
    def __init__(self, arguments):
        self.engine_root, self.task_root, self.user = arguments[:3]
        self.index, self.worker_count, seed, workflow_count, inputs_per_workflow, max_file_bytes = map(int, arguments[3:9])
        zipf_exponent, self.timeout_seconds = map(float, arguments[9:])
        self.shared = SharedFiles(seed, workflow_count, inputs_per_workflow, max_file_bytes, zipf_exponent)
        self.generator = random.Random(f"{seed}/{self.index}")
        self.task_count = 0
        self.reset_history()

    def reset_history(self):
        """Forgets the files that outlive a task, since an aborted task leaves them in an unknown state."""
        self.rotate_log()
        self.previous_task = None

    def rotate_log(self):
        self.log_path = f"logs/worker-{self.index}-{self.task_count}.log"
        self.log_size = 0

    def find_account_ids(self):
        try:
            account = pwd.getpwnam(self.user)
            return account.pw_uid, account.pw_gid
        except KeyError:
            return UNNAMED_ACCOUNT_ID, UNNAMED_ACCOUNT_ID

    def create_root(self, _):
        os.mkdir(self.engine_root)
        if os.geteuid() == 0:
            os.chown(self.engine_root, *self.find_account_ids())

    def drop_privileges(self, _):
        if os.geteuid() == 0:
            user_id, group_id = self.find_account_ids()
            os.setgroups([])
            os.setgid(group_id)
            os.setuid(user_id)

    def create_directories(self, _):
        for path in self.shared.list_directories():
            os.makedirs(f"{self.engine_root}/{path}")

    def create_files(self, outcome):
        for path, extent in self.shared.list_files()[self.index :: self.worker_count]:
            outcome.write_file(f"{self.engine_root}/{path}", self.shared.pool[extent])

    def run_task(self, outcome):
        if self.log_size + MAX_LINE_BYTES > self.shared.max_file_bytes:
            self.rotate_log()
        self.task_count += 1
        task = Task(f"task-{self.index}-{self.task_count}", self.shared, self.generator)
        self.prepare_task(outcome, task)
        read_descriptor, write_descriptor = os.pipe()
        process_id = os.fork()
        if process_id == 0:
            self.run_task_process(task, write_descriptor)
        os.close(write_descriptor)
        with open(read_descriptor, "rb") as pipe:
            outcome.run_step(self.collect_task, task, pipe)
            encoded = pipe.read()
        if os.waitpid(process_id, 0)[1] != 0:
            raise ChildProcessError(f"the process of {task.directory} exited abnormally")
        outcome.add_encoded(encoded[1:])
        if not outcome.is_aborted:
            self.clean_up_task(outcome, task)

    def prepare_task(self, outcome, task):
        directory = f"{self.engine_root}/{task.directory}"
        for path, extent in task.inputs.values():
            outcome.check_size(f"{self.engine_root}/{path}", extent.stop - extent.start)
        outcome.check_size(directory, None)
        outcome.time_call(MKDIR, os.mkdir, directory)
        for name, contents in task.scripts.items():
            outcome.write_file(f"{directory}/{name}", contents)
        outcome.time_call(SETATTR, os.chmod, f"{directory}/script", 0o755)
        outcome.check_size(f"{directory}/rc", None)

    def run_task_process(self, task, pipe_descriptor):
        """Writes M to the pipe once the marker exists, or else F, and then its Outcome. Does not return."""
        exit_status = 1
        try:
            outcome = Outcome()
            stdout_descriptors = []
            outcome.run_step(self.execute_task, task, stdout_descriptors)
            os.write(pipe_descriptor, b"F" if outcome.is_aborted else b"M")
            # As with a shell's redirection, stdout is still open when the marker appears.
            for descriptor in stdout_descriptors:
                outcome.run_step(Outcome.time_call, CLOSE_WRITTEN, os.close, descriptor)
            os.write(pipe_descriptor, outcome.encode())
            exit_status = 0
        finally:
            os._exit(exit_status)

    def execute_task(self, outcome, task, stdout_descriptors):
        root, pool = self.task_root, self.shared.pool
        directory = f"{root}/{task.directory}"
        stdout = outcome.open_for_writing(f"{directory}/stdout", os.O_APPEND)
        stdout_descriptors.append(stdout)
        for name, contents in task.scripts.items():
            outcome.check_file(f"{directory}/{name}", contents)
        outcome.time_call(MKDIR, os.mkdir, f"{directory}/tmp")
        for name, (path, _) in task.inputs.items():
            create_link = os.link if task.uses_hard_links else os.symlink
            outcome.time_call(LINK, create_link, f"{root}/{path}", f"{directory}/{name}")
        outcome.write_bytes(stdout, task.stdout_lines[0])

        outcome.check_names(f"{root}/{SEARCH_PATH[-1]}", self.shared.module_names)
        for path_index, name, extent in task.modules:
            for earlier_directory in SEARCH_PATH[:path_index]:
                outcome.check_size(f"{root}/{earlier_directory}/{name}", None)
            path = f"{root}/{SEARCH_PATH[path_index]}/{name}"
            outcome.check_size(path, extent.stop - extent.start)
            outcome.check_file(path, pool[extent])

        for name, (_, extent) in task.inputs.items():
            outcome.check_file(f"{directory}/{name}", pool[extent])
        if self.previous_task:
            outcome.check_file(f"{root}/{self.previous_task.result_path}", self.previous_task.outputs["output-0"])
            outcome.check_size(f"{root}/{self.previous_task.directory}", None)
        for line, (name, contents) in zip(task.stdout_lines[1:], task.outputs.items()):
            outcome.publish_file(f"{directory}/{name}", contents)
            outcome.write_bytes(stdout, line)
        outcome.write_file(f"{root}/{self.log_path}", task.log_line, os.O_APPEND)
        outcome.write_bytes(stdout, task.stdout_lines[-1])
        outcome.publish_file(f"{directory}/rc", MARKER_CONTENTS)

    def wait_for_marker(self, outcome, path, pipe):
        """Polls with exponential backoff until path exists. Returns False if the task has failed."""
        interval_seconds = FIRST_POLL_INTERVAL_SECONDS
        poller = select.poll()
        poller.register(pipe, select.POLLIN)
        while not poller.poll(interval_seconds * 1000):
            if outcome.find_size(path) is not None:
                return True
            interval_seconds *= 2
        if pipe.peek(1)[:1] != b"M":
            return False
        if outcome.find_size(path) is None:
            outcome.add_wrong_answer(path, "a stale answer: the marker is absent after its rename has returned")
            deadline = time.monotonic() + self.timeout_seconds
            while outcome.find_size(path) is None and time.monotonic() < deadline:
                time.sleep(FIRST_POLL_INTERVAL_SECONDS)
        return True

    def collect_task(self, outcome, task, pipe):
        directory = f"{self.engine_root}/{task.directory}"
        if self.wait_for_marker(outcome, f"{directory}/rc", pipe):
            # The last write before the marker is the likeliest to be missing, so it is read first.
            outcome.check_file(f"{directory}/stdout", b"".join(task.stdout_lines))
            outcome.check_file(f"{directory}/rc", MARKER_CONTENTS)
            outcome.check_file(f"{self.engine_root}/{self.log_path}", task.log_line, self.log_size)
            outcome.check_names(directory, [*task.list_files(), "tmp"])
            for name, contents in task.outputs.items():
                outcome.check_file(f"{directory}/{name}", contents)

    def clean_up_task(self, outcome, task):
        directory = f"{self.engine_root}/{task.directory}"
        outcome.time_call(RENAME, os.rename, f"{directory}/output-0", f"{self.engine_root}/{task.result_path}")
        for name in task.list_files():
            if name != "output-0":
                outcome.time_call(DELETE, os.unlink, f"{directory}/{name}")
        outcome.time_call(DELETE, os.rmdir, f"{directory}/tmp")
        outcome.time_call(DELETE, os.rmdir, directory)
        if self.previous_task:
            outcome.time_call(DELETE, os.unlink, f"{self.engine_root}/{self.previous_task.result_path}")
        self.previous_task = task
        self.log_size += len(task.log_line)


def main():
    # The generator ends its workers, so that an interrupted run still has a report.
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    os.umask(0o022)
    worker = Worker(sys.argv[1:])
    for command in sys.stdin:
        outcome = Outcome()
        outcome.run_step(getattr(worker, command.strip()))
        if outcome.is_aborted:
            worker.reset_history()
        sys.stdout.buffer.write(outcome.encode())
        sys.stdout.buffer.flush()


main()
