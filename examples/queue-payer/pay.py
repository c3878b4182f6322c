"""Publishes numbered payments to RabbitMQ's queue `payments`, and waits for the broker to confirm each.

It knows nothing of Keel. It has no keys and no retries, and it exits if its one connection ends.
"""

import argparse
import json

import pika  # type: ignore[import]

QUEUE = "payments"


def pay(url: str, count: int) -> None:
    with pika.BlockingConnection(pika.URLParameters(url)) as connection:
        channel = connection.channel()
        channel.queue_declare(QUEUE, durable=True)
        channel.confirm_delivery()
        persistent = pika.BasicProperties(content_type="application/json", delivery_mode=2)
        for number in range(1, count + 1):
            payment = json.dumps({"number": number, "to": "bob", "amount": 100})
            channel.basic_publish("", QUEUE, payment, persistent, mandatory=True)
            print(f"confirmed {number}", flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("url", help="such as amqp://queue.example")
    parser.add_argument("count", type=int, help="how many payments to make")
    options = parser.parse_args()
    pay(options.url, options.count)
