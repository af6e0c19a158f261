<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.004.001.09">
  <PmtRtr>
    <GrpHdr>
      <MsgId>$message_id</MsgId>
      <CreDtTm>$time</CreDtTm>
      <NbOfTxs>1</NbOfTxs>
      <SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf>
    </GrpHdr>
    <TxInf>
      <RtrId>$message_id</RtrId>
      <OrgnlUETR>$uetr</OrgnlUETR>
      <OrgnlIntrBkSttlmDt>$date</OrgnlIntrBkSttlmDt>
      <RtrdIntrBkSttlmAmt Ccy="EUR">$amount</RtrdIntrBkSttlmAmt>
      <InstdAgt><FinInstnId><BICFI>PAYRDEF0</BICFI></FinInstnId></InstdAgt>
      <RtrRsnInf><Rsn><Cd>FOCR</Cd></Rsn></RtrRsnInf>
    </TxInf>
  </PmtRtr>
</Document>
