"""A real S3 server on loopback, and a proxy that injects faults in front of it."""

import http.client
import http.server
import json
import socket
import subprocess
import threading

from harness import BUILD_DIRECTORY, find_free_ports, wait_until

WEED = BUILD_DIRECTORY / "tools" / "seaweedfs" / "bin" / "weed"
BUCKET = "backups"
ACCESS_KEY_ID = "test-key-id"
SECRET_ACCESS_KEY = "test/secret+key:value"


class S3Server:
    """SeaweedFS with one bucket. It checks the signature of every request."""

    def __init__(self, directory):
        directory.mkdir()
        credential = {"accessKey": ACCESS_KEY_ID, "secretKey": SECRET_ACCESS_KEY}
        identity = {"name": "test", "credentials": [credential], "actions": ["Admin"]}
        (directory / "s3.json").write_text(json.dumps({"identities": [identity]}))
        services = ("s3", "master", "volume", "filer")
        self.port = find_free_ports(2 * len(services))
        options = [
            "-s3",
            "-s3.config=s3.json",
            "-s3.port.iceberg=0",
            "-dir=.",
            "-ip=127.0.0.1",
            "-master.telemetry=false",
            "-master.volumeSizeLimitMB=1024",
            "-volume.max=30",
            "-volume.minFreeSpace=1MiB",
            "-filer.localSocket=filer.sock",
            "-s3.localSocket=s3.sock",
        ]
        for index, service in enumerate(services):
            port = self.port + 2 * index
            options += [f"-{service}.port={port}", f"-{service}.port.grpc={port + 1}"]
        with (directory / "server.log").open("w") as log:
            self.process = subprocess.Popen(
                [WEED, "server", *options], cwd=directory, stdout=log, stderr=log
            )

    def wait_until_ready(self):
        wait_until(lambda: self.send_request("PUT", BUCKET) is not None, "the bucket")
        # The first object that needs a volume takes several seconds.
        probe = bytes(100_000)
        wait_until(lambda: self.send_request("PUT", f"{BUCKET}/probe", probe) is not None, "a PUT")

    def stop(self):
        self.process.kill()
        self.process.wait()

    def send_request(self, method, target, body=b""):
        """Returns the body of the response, or None after a failure."""
        signing = [
            "--aws-sigv4",
            "aws:amz:us-east-1:s3",
            "-u",
            f"{ACCESS_KEY_ID}:{SECRET_ACCESS_KEY}",
        ]
        signing += ["-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD"]
        upload = ["--data-binary", "@-"] if body else []
        url = f"http://127.0.0.1:{self.port}/{target}"
        command = [
            "curl",
            "--silent",
            "--fail",
            "--noproxy",
            "*",
            "-X",
            method,
            *signing,
            *upload,
            url,
        ]
        result = subprocess.run(command, input=body, capture_output=True, timeout=60)
        return result.stdout if result.returncode == 0 else None


class FaultyProxy(http.server.ThreadingHTTPServer):
    """Forwards requests unchanged, so that their signatures stay valid.

    `intercept(request)` may return a status and a body instead, or DISCONNECT. It can call
    request.forward() itself, to change or lose the server's response.
    """

    DISCONNECT = (0, b"")
    request_queue_size = 128

    def __init__(self, server_port, tls_context=None):
        super().__init__(("127.0.0.1", find_free_ports(1)), ProxyRequest)
        if tls_context is not None:
            self.socket = tls_context.wrap_socket(self.socket, server_side=True)
        self.upstream_port = server_port
        self.intercept = lambda request: None
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(self, request, client_address):
        """Ignores the connections that a stopped node resets."""

    def stop(self):
        self.shutdown()
        self.server_close()


class ProxyRequest(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def forward(self):
        connection = http.client.HTTPConnection("127.0.0.1", self.server.upstream_port, timeout=60)
        connection.request(self.command, self.path, self.body or None, dict(self.headers))
        response = connection.getresponse()
        result = response.status, response.read()
        connection.close()
        return result

    def handle_request(self):
        self.body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        status, body = self.server.intercept(self) or self.forward()
        if (status, body) == FaultyProxy.DISCONNECT:
            self.close_connection = True
            self.connection.shutdown(socket.SHUT_RDWR)
            return
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    do_GET = do_PUT = do_DELETE = handle_request  # noqa: N815

    def log_message(self, *arguments):
        pass


def make_error_response(status, code):
    return status, f"<Error><Code>{code}</Code><Message>Injected.</Message></Error>".encode()
