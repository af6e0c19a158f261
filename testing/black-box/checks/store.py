"""An S3 store in memory, whose delay and failures a check can change as it goes."""

import http.server
import threading
import time
import urllib.parse

from harness import ENV


class Store(http.server.ThreadingHTTPServer):
    """The three calls of S3 that mendlog uses, in memory. Each read takes `delay` seconds."""

    daemon_threads, request_queue_size = True, 1024

    def __init__(self):
        super().__init__(("127.81.0.1", 0), StoreCall)
        self.objects, self.delay, self.reads = {}, 0, 0
        self.url = f"s3://b?endpoint=http://127.81.0.1:{self.server_port}"
        ENV.update(AWS_ACCESS_KEY_ID="test", AWS_SECRET_ACCESS_KEY="test")
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(self, *_):
        pass


class StoreCall(http.server.BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def log_message(self, *_):
        pass

    def reply(self, code, body=b"", more=""):
        head = f'HTTP/1.1 {code} X\r\nContent-Length: {len(body)}\r\nETag: "e"\r\nLast-Modified: Fri, 01 Jan 2027 00:00:00 GMT\r\n{more}\r\n'
        self.wfile.write(head.encode() + body)

    def do_PUT(self):
        key, body = self.path[3:], self.rfile.read(int(self.headers["content-length"]))
        if self.headers["if-none-match"] and key in self.server.objects:
            return self.reply(412, b"<Error><Code>PreconditionFailed</Code></Error>")
        self.server.objects[key] = body
        self.reply(200)

    def do_GET(self):
        self.server.reads += 1
        time.sleep(self.server.delay)
        path, _, query = self.path.partition("?")
        if query:
            q = dict(urllib.parse.parse_qsl(query))
            keys = sorted(
                k
                for k in list(self.server.objects)
                if k.startswith(q.get("prefix", "")) and k > q.get("start-after", "")
            )
            item = "<Contents><Key>%s</Key><Size>1</Size><LastModified>2027-01-01T00:00:00Z</LastModified></Contents>"
            return self.reply(
                200,
                f"<ListBucketResult>{''.join(item % k for k in keys[: int(q.get('max-keys', 1000))])}</ListBucketResult>".encode(),
            )
        if (body := self.server.objects.get(path[3:])) is None:
            return self.reply(404, b"<Error><Code>NoSuchKey</Code></Error>")
        if not self.headers["range"]:
            return self.reply(200, body)
        first, last = map(int, self.headers["range"][6:].split("-"))
        if first >= len(body):
            return self.reply(416, b"<Error><Code>InvalidRange</Code></Error>")
        part = body[first : last + 1]
        self.reply(206, part, f"Content-Range: bytes {first}-{first + len(part) - 1}/{len(body)}\r\n")
