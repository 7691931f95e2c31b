"""Every setpoint reply with the result `unknown` must disclose the request id, so that its client can retry safely."""

import signal
import threading
import time

from harness.check import IS_CONTROL, run_check, wait_for_value
from harness.machines import start_cluster

TRY_COUNT = 2


def check_bug(_):
    cluster = start_cluster()
    unknown_replies = []
    for _ in range(TRY_COUNT):
        executor = wait_for_value(cluster.find_executor, "an executor")
        follower = next(host for host in cluster.hosts if host is not executor)
        stop = threading.Event()

        def write_setpoints():
            while not stop.wait(0.01):
                # Max-Forwards: 0 makes the follower answer by itself.
                _, body = follower.send_request(
                    "units/u01/setpoint", {"value_pu": 1.001}, headers={"Max-Forwards": "0"} if IS_CONTROL else None
                )
                if body.get("result") == "unknown":
                    unknown_replies.append(body)

        # The follower lags by 0.9 s, and forwards requests while it catches up.
        follower.send_signal(signal.SIGSTOP)
        time.sleep(0.9)
        follower.send_signal(signal.SIGCONT)
        time.sleep(0.05)
        writers = [threading.Thread(target=write_setpoints) for _ in range(4)]
        for writer in writers:
            writer.start()
        time.sleep(0.1)
        executor.send_signal(signal.SIGSTOP)
        time.sleep(2)
        stop.set()
        executor.send_signal(signal.SIGCONT)
        for writer in writers:
            writer.join()
        cluster.wait_until_serving()
        time.sleep(2)
    anonymous_replies = [body for body in unknown_replies if not body.get("request_id")]
    print(anonymous_replies[:1])
    return (
        bool(anonymous_replies),
        f"{len(anonymous_replies)} of {len(unknown_replies)} `unknown` replies have no request_id",
    )


if __name__ == "__main__":
    run_check(check_bug)
