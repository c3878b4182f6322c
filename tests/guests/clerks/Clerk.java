// tests/test_clerks.py says what the clerks do.
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.FileOutputStream;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

public class Clerk {
  static final AtomicLong numbers = new AtomicLong();
  static FileOutputStream ledger;

  static void pay(String key) {
    byte[] form = ("number=" + numbers.incrementAndGet() + "&key=" + key + "&value=paid").getBytes();
    for (; ; LockSupport.parkNanos(50_000_000)) {
      try {
        var call = (HttpURLConnection) new URL(System.getenv("KEEL_OUTLET_URL")).openConnection();
        call.setReadTimeout(100);
        call.setDoOutput(true);
        call.getOutputStream().write(form);
        ledger.write((key + " " + call.getResponseCode() + "\n").getBytes());
        return;
      } catch (IOException timeout) {
        // It sends the same form again.
      }
    }
  }

  static void handle(HttpExchange exchange) throws IOException {
    String path = exchange.getRequestURI().getPath();
    if (path.equals("/crash")) Runtime.getRuntime().halt(1);
    if (path.equals("/pay")) pay(exchange.getRequestURI().getQuery());
    exchange.sendResponseHeaders(200, 0);
    if (path.equals("/ledger")) Files.copy(Path.of("/ledger"), exchange.getResponseBody());
    exchange.close();
  }

  public static void main(String[] arguments) throws Exception {
    ledger = new FileOutputStream("/ledger", true);
    var workers = Executors.newScheduledThreadPool(3);
    for (int worker = 0; worker < 3 && !System.getenv("MANNER").equals("idle"); worker++)
      workers.scheduleWithFixedDelay(() -> pay("java-" + System.nanoTime()), 0, 20, TimeUnit.MILLISECONDS);
    var handlers = Executors.newFixedThreadPool(8);
    if (System.getenv("MANNER").equals("graceful")) {
      Runtime.getRuntime().addShutdownHook(new Thread(() -> {
        workers.shutdown();
        handlers.shutdown();
        while (!workers.isTerminated() || !handlers.isTerminated()) LockSupport.parkNanos(10_000_000);
        Runtime.getRuntime().halt(0);  // Or it exits with 143.
      }));
    }
    HttpServer server = HttpServer.create(new InetSocketAddress(8080), 0);
    server.createContext("/", Clerk::handle);
    server.setExecutor(handlers);
    server.start();
  }
}
