import com.sun.net.httpserver.HttpServer;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** Answers 202 and pays from a queue, which a shutdown hook empties. It is `on-exit`. */
public class Outbox {
  static final HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  static final AtomicLong number = new AtomicLong();

  static void pay(String transfer, String leg) throws Exception {
    String key = transfer + "." + leg + "." + UUID.randomUUID();
    String form = "number=" + number.incrementAndGet() + "&key=" + key + "&value=" + leg;
    client.send(HttpRequest.newBuilder(URI.create(System.getenv("KEEL_OUTLET_URL")))
        .POST(HttpRequest.BodyPublishers.ofString(form)).build(), HttpResponse.BodyHandlers.ofString());
  }

  public static void main(String[] arguments) throws Exception {
    ExecutorService queue = Executors.newFixedThreadPool(8);
    Runtime.getRuntime().addShutdownHook(new Thread(() -> {
      try {
        queue.shutdown();
        queue.awaitTermination(1, TimeUnit.DAYS);
        Runtime.getRuntime().halt(0);  // Java's own code would be 143.
      } catch (InterruptedException unexpected) {
        Runtime.getRuntime().halt(1);
      }
    }));
    HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", 8080), 0);
    server.createContext("/exit", exchange -> Runtime.getRuntime().halt(1));
    server.createContext("/transfer", exchange -> {
      String[] order = new String(exchange.getRequestBody().readAllBytes()).split(" ");
      queue.submit(() -> {
        pay(order[0], "debit");
        Thread.sleep(Long.parseLong(order[1]));
        pay(order[0], "credit");
        return null;
      });
      exchange.sendResponseHeaders(202, -1);
      exchange.close();
    });
    server.start();
  }
}
