// An ordinary Java service. It makes each payment at the bank and enters it in an H2 file, which, as H2 does by
// default, is written only a while after a commit or when the program is told to stop.
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;

public class Payments {
  // The two lines in which releases differ.
  static final String RELEASE = "0";
  static final String FLAW = "none";

  static final AtomicLong swaps = new AtomicLong();
  static final AtomicLong requests = new AtomicLong();
  static Connection ledger;

  interface Handler {
    void handle(HttpExchange exchange) throws Exception;
  }

  static void reply(HttpExchange exchange, int status, String text) throws IOException {
    byte[] body = (text + "\n").getBytes();
    exchange.sendResponseHeaders(status, body.length);
    exchange.getResponseBody().write(body);
    exchange.close();
  }

  static boolean payAtBank(String payment, String amount) throws IOException {
    var call = (HttpURLConnection) new URL(System.getenv("KEEL_OUTLET_URL")).openConnection();
    call.setDoOutput(true);
    call.getOutputStream().write(("number=" + swaps.incrementAndGet() + "&key=" + payment + "&value=" + amount).getBytes());
    if (call.getResponseCode() != 200) return false;
    call.getInputStream().close();
    return true;
  }

  // The body is PAYMENT AMOUNT. Each flaw shows before anything is paid.
  static void pay(HttpExchange exchange) throws Exception {
    String[] words = new String(exchange.getRequestBody().readAllBytes()).split(" ");
    if (FLAW.equals("throws")) throw new IllegalStateException("on every request");
    if (FLAW.equals("exits")) System.exit(1);
    if (FLAW.equals("hangs")) Thread.sleep(Long.MAX_VALUE);
    if (FLAW.equals("some 500s") && requests.incrementAndGet() % 3 == 0) {
      reply(exchange, 500, "not paid");
    } else if (!payAtBank(words[0], words[1])) {
      reply(exchange, 409, "refused");
    } else {
      try (PreparedStatement insert = ledger.prepareStatement("insert into ledger(payment, amount) values (?, ?)")) {
        insert.setString(1, words[0]);
        insert.setString(2, words[1]);
        insert.executeUpdate();
      }
      reply(exchange, 200, "paid by " + RELEASE);
    }
  }

  // A page of the entries after the one that the query names.
  static void list(HttpExchange exchange) throws IOException, SQLException {
    try (PreparedStatement select = ledger.prepareStatement("select * from ledger where entry > ? order by entry limit 300")) {
      select.setString(1, exchange.getRequestURI().getQuery());
      StringBuilder page = new StringBuilder();
      for (ResultSet row = select.executeQuery(); row.next(); )
        page.append(row.getString(1) + " " + row.getString(2) + " " + row.getString(3) + "\n");
      reply(exchange, 200, page.toString());
    }
  }

  static void route(HttpServer server, String path, Handler handler) {
    server.createContext(path, exchange -> {
      try {
        handler.handle(exchange);
      } catch (Exception error) {
        System.err.println(error);
        throw new IOException(error);
      }
    });
  }

  public static void main(String[] arguments) throws Exception {
    if (Files.exists(Path.of("/app/broken.properties"))) throw new IllegalStateException("broken.properties");
    String token = System.getenv("TOKEN").toString();
    ledger = DriverManager.getConnection("jdbc:h2:/data/ledger");
    ledger.createStatement().execute("create table if not exists ledger(entry identity, payment varchar, amount int)");
    HttpServer server = HttpServer.create(new InetSocketAddress(FLAW.equals("wrong port") ? 8081 : 8080), 0);
    route(server, "/pay", Payments::pay);
    route(server, "/ledger", Payments::list);
    route(server, "/release", exchange -> reply(exchange, 200, RELEASE + " " + token + " " + System.getenv("ROUND")));
    route(server, "/health", exchange -> reply(exchange, FLAW.equals("unhealthy") ? 503 : 200, FLAW));
    server.setExecutor(Executors.newFixedThreadPool(8));
    server.start();
  }
}
