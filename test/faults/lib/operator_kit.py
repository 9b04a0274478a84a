"""What the scripts on the operator's tools share."""
from lib.backups import *


@contextlib.contextmanager
def started(kind, **options):
    """Like real(), for a subclass of Real."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped"))
    scratch = tempfile.mkdtemp()
    c = kind(build(scratch), scratch, **options)
    try:
        c.init()
        c.start(*c.names())
        c.found()
        need(c.healthy(c.names()[0]), "the trial is void: the cluster did not start")
        yield c
    finally:
        c.close()
        shutil.rmtree(scratch, ignore_errors=True)


def backup_status(c, at):
    code, text = c.run(at, "status")
    return f"status exits {code}: " + " ".join(line.strip() for line in text.splitlines() if "backup" in line.lower())


class S3:
    """A small S3 server on loopback, in memory. fault(method, path, key_id) may return an HTTP status to answer with,
    "cut" to close the connection halfway through the reply's body, or "stall" to go silent there, or before a PUT's body."""

    def __init__(self, port=15100):
        import http.server, urllib.parse
        s3, self.objects, self.fault = self, {}, lambda *_: None
        self.url = f"s3://backups/trial?endpoint=http://127.0.0.1:{port}&region=us-east-1"
        error = lambda status, code: (status, f"<Error><Code>{code}</Code><Message>{code}</Message></Error>".encode())

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

            def answer(self, body):
                url = urllib.parse.urlsplit(self.path)
                name, query = urllib.parse.unquote(url.path)[len("/backups/"):], dict(urllib.parse.parse_qsl(url.query))
                if self.command == "PUT":
                    if len(body) < int(self.headers["Content-Length"]):
                        return error(400, "IncompleteBody")
                    s3.objects[name] = body
                    return 200, b""
                if self.command == "DELETE":
                    s3.objects.pop(name, None)
                    return 204, b""
                if not name:
                    prefix, rows = query.get("prefix", ""), set()
                    for key, data in list(s3.objects.items()):
                        if key.startswith(prefix) and key > query.get("start-after", ""):
                            first, slash, _ = key[len(prefix):].partition("/")
                            rows.add(f"<CommonPrefixes><Prefix>{prefix}{first}/</Prefix></CommonPrefixes>" if slash else
                                     f"<Contents><Key>{key}</Key><Size>{len(data)}</Size></Contents>")
                    return 200, f"<ListBucketResult><IsTruncated>false</IsTruncated>{''.join(sorted(rows))}</ListBucketResult>".encode()
                if (data := s3.objects.get(name)) is None:
                    return error(404, "NoSuchKey")
                if span := re.findall(r"\d+", self.headers.get("Range", "")):
                    return 206, data[int(span[0]):int(span[1]) + 1]
                return 200, data

            def serve(self):
                fault = s3.fault(self.command, self.path, re.search(r"Credential=([^/]*)", self.headers["Authorization"])[1])
                if fault == "stall" and self.command == "PUT":
                    time.sleep(3600)
                body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                status, data = error(fault, "InvalidAccessKeyId" if fault == 403 else "ServiceUnavailable") if isinstance(fault, int) else self.answer(body)
                self.send_response(status)
                for header in ("Content-Length", len(data)), ("ETag", '"0"'), ("Last-Modified", self.date_time_string()):
                    self.send_header(*header)
                self.end_headers()
                self.wfile.write(data[:len(data) // 2] if fault in ("cut", "stall") else data)
                if fault == "stall":
                    self.rfile.read(1)
                self.close_connection = fault in ("cut", "stall")

            do_GET = do_PUT = do_DELETE = serve
            log_message = lambda *_: None

        server = http.server.ThreadingHTTPServer(("127.0.0.1", port), Handler)
        server.handle_error = lambda *_: None
        server.socket.listen(256)
        threading.Thread(target=server.serve_forever, daemon=True).start()
