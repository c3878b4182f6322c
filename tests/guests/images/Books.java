import jakarta.servlet.http.*;
import java.io.IOException;
import java.net.*;
import java.nio.file.*;
import java.util.concurrent.atomic.AtomicLong;

/** As books.py, for Tomcat. */
public class Books extends HttpServlet {
    static final Path LEDGER = Path.of("/tmp/ledger");
    final AtomicLong numbers = new AtomicLong();

    @Override
    protected void service(HttpServletRequest request, HttpServletResponse response) throws IOException {
        if (request.getRequestURI().equals("/ledger")) response.getOutputStream().write(Files.readAllBytes(LEDGER));
        if (!request.getRequestURI().equals("/pay")) return;
        String key = request.getQueryString();
        URLConnection call = new URL(System.getenv("KEEL_OUTLET_URL")).openConnection();
        call.setDoOutput(true);
        call.getOutputStream().write(("number=" + numbers.incrementAndGet() + "&key=" + key + "&value=paid").getBytes());
        call.getInputStream().close();
        Files.writeString(LEDGER, key + "\n", StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    }
}
